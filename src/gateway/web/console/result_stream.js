// Runs a query and assembles its result stream (docs/internals/result-stream.md) into arrays.

import { sendRequest } from "./api.js";
import { decompressBuffer } from "./compressed_buffer.js";

const FRAME_MAGIC = 0x3152434e; // "NCR1"
const FRAME_TYPES = [undefined, "description", "progress", "buffer", "manifest", "failure"];
const COMPRESSED_BUFFER_TYPE = 6;
const FRAME_HEADER_BYTES = 16;
const BUFFER_HEADER_BYTES = 144;
const ARRAY_TYPES = {
  int8: Int8Array,
  uint8: Uint8Array,
  int16: Int16Array,
  uint16: Uint16Array,
  int32: Int32Array,
  uint32: Uint32Array,
  int64: BigInt64Array,
  float32: Float32Array,
  float64: Float64Array,
};
const CRC32C_TABLE = Int32Array.from({ length: 256 }, (_, value) => {
  for (let bit = 0; bit < 8; ++bit) {
    value = (value >>> 1) ^ (value & 1 ? 0x82f63b78 : 0);
  }
  return value;
});

function computeCrc32c(bytes) {
  let checksum = -1;
  for (let index = 0; index < bytes.length; ++index) {
    checksum = (checksum >>> 8) ^ CRC32C_TABLE[(checksum ^ bytes[index]) & 0xff];
  }
  return ~checksum >>> 0;
}

function parseJson(bytes) {
  return JSON.parse(new TextDecoder().decode(bytes));
}

/** Returns a function that reads an exact number of bytes from `stream`. */
function createByteReader(stream) {
  const reader = stream.getReader();
  let pending = new Uint8Array();
  return async (byteCount) => {
    const bytes = new Uint8Array(byteCount);
    for (let offset = 0; offset < byteCount; ) {
      if (pending.length === 0) {
        pending = (await reader.read().catch(() => ({}))).value;
      }
      if (!pending) {
        throw new Error("the connection ended before the result was complete");
      }
      const part = pending.subarray(0, byteCount - offset);
      bytes.set(part, offset);
      offset += part.length;
      pending = pending.subarray(part.length);
    }
    return bytes;
  };
}

async function readFrame(readBytes) {
  const header = await readBytes(FRAME_HEADER_BYTES);
  const [magic, typeCode, payloadBytes, checksum] = new Uint32Array(header.buffer);
  const payload = magic === FRAME_MAGIC && (await readBytes(payloadBytes));
  if (!payload || computeCrc32c(payload) !== checksum) {
    throw new Error(`a result frame of type=${typeCode} is corrupt`);
  }
  if (typeCode === COMPRESSED_BUFFER_TYPE) {
    const buffer = await decompressBuffer(payload).catch(() => null);
    if (!buffer || computeCrc32c(buffer.payload) !== buffer.checksum) {
      throw new Error("a compressed result buffer is corrupt");
    }
    return { type: "buffer", payload: buffer.payload };
  }
  return { type: FRAME_TYPES[typeCode], payload };
}

/** Returns the description, with a `size` for each axis and `values` for each array. */
function createResult(payload) {
  let offset = 4 + new DataView(payload.buffer).getUint32(0, true);
  const result = parseJson(payload.subarray(4, offset));
  for (const axis of result.axes) {
    axis.size = axis.edges.at(-1);
  }
  for (const coordinate of result.coordinates) {
    const end = offset + result.axes[coordinate.axis_index].size * (coordinate.is_bounds ? 16 : 8);
    coordinate.values = new Float64Array(payload.buffer.slice(offset, end));
    offset = end;
  }
  const cellCount = result.axes.reduce((count, axis) => count * axis.size, 1);
  for (const variable of result.variables) {
    variable.values = new ARRAY_TYPES[variable.dtype](cellCount);
  }
  return { ...result, pendingValueCount: cellCount * result.variables.length };
}

function storeBuffer(result, payload) {
  const [variableIndex, timeBegin, timeEnd, level, latBegin, latEnd, lonBegin, lonEnd] = Array.from(
    new BigInt64Array(payload.buffer, 24, 8),
    Number,
  );
  const variable = result.variables[variableIndex];
  const source = new ARRAY_TYPES[variable.dtype](payload.buffer, BUFFER_HEADER_BYTES);
  const [, levelCount, latCount, lonCount] = result.axes.map((axis) => axis.size);
  const rowLength = lonEnd - lonBegin;
  for (let time = timeBegin, offset = 0; time < timeEnd; ++time) {
    for (let lat = latBegin; lat < latEnd; ++lat, offset += rowLength) {
      const rowOffset = ((time * levelCount + level) * latCount + lat) * lonCount;
      variable.values.set(source.subarray(offset, offset + rowLength), rowOffset + lonBegin);
    }
  }
  result.pendingValueCount -= source.length;
}

/** Returns the complete result with its `statistics`, or throws. */
export async function runQuery(request, signal, onProgress = () => {}) {
  const headers = { "Nearcut-Result-Compression": "deflate" };
  const response = await sendRequest("query", { method: "POST", headers, body: request, signal });
  const readBytes = createByteReader(response.body);
  let result;
  while (true) {
    const { type, payload } = await readFrame(readBytes);
    if (type === "description") {
      result = createResult(payload);
    } else if (type === "buffer") {
      storeBuffer(result, payload);
    } else if (type === "progress") {
      onProgress(parseJson(payload));
    } else if (type === "failure") {
      throw new Error(parseJson(payload).error.message);
    } else if (result.pendingValueCount === 0) {
      return { ...result, statistics: parseJson(payload).statistics };
    } else {
      throw new Error(`the result lacks ${result.pendingValueCount} values`);
    }
  }
}
