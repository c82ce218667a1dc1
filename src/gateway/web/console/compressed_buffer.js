// Decompresses result buffers (docs/internals/result-stream.md).
// Browsers provide DEFLATE, but not Zstandard.

const BUFFER_HEADER_OFFSET = 8;
const BUFFER_HEADER_BYTES = 144;
const SECTIONS_OFFSET = 176;
const GRADIENT_PREDICTOR = 1;

function parseHeader(payload) {
  const view = new DataView(payload.buffer);
  const [lonBegin, lonEnd] = new BigInt64Array(payload.buffer, BUFFER_HEADER_OFFSET + 72, 2);
  const [checksum, valueCount, validCount] = new Uint32Array(payload.buffer, 160, 3);
  const elementBytes = view.getUint16(172, true);
  return {
    rowLength: Number(lonEnd - lonBegin),
    missingValue: payload.subarray(152, 152 + elementBytes),
    checksum,
    valueCount,
    validCount,
    elementBytes,
    isGradient: view.getUint8(175) === GRADIENT_PREDICTOR,
  };
}

/** Returns the contents of the sections, which have `expectedSizes`. */
function readSections(payload, expectedSizes) {
  let offset = SECTIONS_OFFSET;
  const readSection = async (expectedBytes) => {
    const storedBytes = new DataView(payload.buffer).getUint32(offset, true);
    const content = payload.subarray(offset + 4, (offset += 4 + storedBytes));
    if (storedBytes === expectedBytes) {
      return content;
    }
    const stream = new Response(content).body.pipeThrough(new DecompressionStream("deflate-raw"));
    return new Uint8Array(await new Response(stream).arrayBuffer());
  };
  return Promise.all(expectedSizes.map(readSection));
}

/** Adds byte by byte with a carry, which serves every element size without BigInt. */
function restoreValues(header, bitmap, planes, values) {
  const { rowLength, missingValue, valueCount, elementBytes, isGradient } = header;
  const sum = new Uint8Array(elementBytes);
  const above = new Uint8Array(rowLength * elementBytes);
  for (let index = 0, validIndex = 0; index < valueCount; ++index) {
    if (bitmap && !((bitmap[index >> 3] >> (index & 7)) & 1)) {
      values.set(missingValue, index * elementBytes);
      continue;
    }
    const sign = -(planes[0][validIndex] & 1);
    const aboveOffset = (index % rowLength) * elementBytes;
    for (let byte = 0, sumCarry = 0, valueCarry = 0; byte < elementBytes; ++byte) {
      const nextByte = byte + 1 < elementBytes ? planes[byte + 1][validIndex] : 0;
      const difference = (((planes[byte][validIndex] >> 1) | (nextByte << 7)) ^ sign) & 0xff;
      sum[byte] = sumCarry = sum[byte] + difference + (sumCarry >> 8);
      valueCarry = sum[byte] + above[aboveOffset + byte] + (valueCarry >> 8);
      values[index * elementBytes + byte] = valueCarry;
      above[aboveOffset + byte] = isGradient ? valueCarry : 0;
    }
    ++validIndex;
  }
}

/** Returns the payload of the equivalent buffer frame, and the checksum that it must have. */
export async function decompressBuffer(compressed) {
  const header = parseHeader(compressed);
  const { checksum, valueCount, validCount, elementBytes } = header;
  const bitmapSizes = validCount < valueCount ? [Math.ceil(valueCount / 8)] : [];
  const planeSizes = Array(elementBytes).fill(validCount);
  const sections = await readSections(compressed, [...bitmapSizes, ...planeSizes]);
  const planes = sections.splice(bitmapSizes.length);
  const payload = new Uint8Array(BUFFER_HEADER_BYTES + valueCount * elementBytes);
  payload.set(new Uint8Array(compressed.buffer, BUFFER_HEADER_OFFSET, BUFFER_HEADER_BYTES));
  restoreValues(header, sections[0], planes, payload.subarray(BUFFER_HEADER_BYTES));
  return { payload, checksum };
}
