// Draws a chain: each filter in the row of the nodes that run it, and the bytes of each stream.

import { createBlock } from "../components.js";
import { createSvgElement } from "../dom.js";
import { formatBytes } from "../format.js";

const LANE_NAMES = ["Storage nodes", "Compute nodes"];
const LANE_HEIGHT = 92;
const BOX_WIDTH = 104;
const BOX_HEIGHT = 44;
const MIN_BOX_SPACING = 176;
const MIN_WIDTH = 960;
const MARGIN = 12;
const MAX_NAME_LENGTH = 14;
const MAX_STREAM_WIDTH = 22;
const CENTERS = { storage: 54, both: LANE_HEIGHT, compute: 2 * LANE_HEIGHT - 54 };

function createLane(name, index, width) {
  const y = index * LANE_HEIGHT + 2;
  const labelY = index === 0 ? 16 : 2 * LANE_HEIGHT - 16;
  return [
    createSvgElement("rect", { class: "lane", y, width, height: LANE_HEIGHT - 4, rx: 6 }),
    createSvgElement("text", { class: "start", x: MARGIN, y: labelY }, name),
  ];
}

function createBox({ name, detail, placement, x, y }) {
  const height = placement === "both" ? 2 * BOX_HEIGHT : BOX_HEIGHT;
  const label = name.length > MAX_NAME_LENGTH ? `${name.slice(0, MAX_NAME_LENGTH - 2)}…` : name;
  return createSvgElement(
    "g",
    { class: "stage", transform: `translate(${x} ${y})` },
    createSvgElement("title", {}, `${name}: ${placement}`),
    createSvgElement("rect", { y: -height / 2, width: BOX_WIDTH, height, rx: 6 }),
    createSvgElement("text", { class: "name", x: BOX_WIDTH / 2, y: detail ? -8 : 0 }, label),
    createSvgElement("text", { x: BOX_WIDTH / 2, y: 9 }, detail),
  );
}

function createStream(source, target, maxBytes) {
  const [start, end] = [source.x + BOX_WIDTH, target.x];
  const middle = (start + end) / 2;
  const width = 2 + (MAX_STREAM_WIDTH - 2) * Math.sqrt(target.inputBytes / maxBytes);
  const d = `M${start} ${source.y}C${middle} ${source.y} ${middle} ${target.y} ${end} ${target.y}`;
  const y = Math.min(source.y, target.y) - width / 2 - 9;
  const label = formatBytes(target.inputBytes);
  return [
    createSvgElement("path", { class: "stream", d, "stroke-width": width }),
    createSvgElement("text", { class: "stream-label", x: middle, y }, label),
  ];
}

/** Each stage has a `name`, a `placement`, `inputBytes` and optionally a `detail` text. */
export function createPipelineDiagram(stages, resultBytes) {
  const chain = [
    { name: "segments", placement: "storage" },
    ...stages,
    { name: "gateway", placement: "compute", inputBytes: resultBytes },
  ];
  const fixedWidth = BOX_WIDTH + 2 * MARGIN;
  const width = Math.max(MIN_WIDTH, fixedWidth + (chain.length - 1) * MIN_BOX_SPACING);
  const boxes = chain.map((stage, index) => ({
    ...stage,
    x: MARGIN + (index * (width - fixedWidth)) / (chain.length - 1),
    y: CENTERS[stage.placement],
  }));
  const maxBytes = Math.max(1, ...boxes.map((box) => box.inputBytes ?? 0));
  const image = createSvgElement(
    "svg",
    { viewBox: `0 0 ${width} ${2 * LANE_HEIGHT}`, role: "img" },
    LANE_NAMES.flatMap((name, index) => createLane(name, index, width)),
    boxes.slice(1).flatMap((box, index) => createStream(boxes[index], box, maxBytes)),
    boxes.map(createBox),
  );
  // A long chain scrolls instead of shrinking until it is unreadable.
  image.style.minWidth = `${0.75 * width}px`;
  return createBlock("pipeline", image);
}
