// The scales, axes and pointer coordinates that maps and series share.

import { createElement, createSvgElement } from "../dom.js";
import { formatCoordinate, formatNameWithUnits } from "../format.js";
import { listTicks } from "./ticks.js";

const FIGURE_WIDTH = 960;
const TOP_MARGIN = 10;
const BOTTOM_MARGIN = 44;
export const MAX_PLOT_WIDTH = 760;

/** Returns the range of the finite `values`, widened if it would be empty. */
export function getValueRange(values) {
  let [min, max] = [Infinity, -Infinity];
  for (const value of values) {
    if (Number.isFinite(value)) {
      min = Math.min(min, value);
      max = Math.max(max, value);
    }
  }
  const margin = min === max ? Math.abs(min) / 100 || 0.5 : 0;
  return min > max ? [0, 1] : [min - margin, max + margin];
}

export function findNearestIndex(values, target) {
  let nearest = 0;
  for (let index = 1; index < values.length; ++index) {
    if (Math.abs(values[index] - target) < Math.abs(values[nearest] - target)) {
      nearest = index;
    }
  }
  return nearest;
}

/** Maps the range [min, max] of `variable` to the positions from `start` to `end`. */
export function createScale(variable, [min, max], start, end) {
  return {
    variable,
    min,
    max,
    length: Math.abs(end - start),
    getPosition: (value) => start + ((value - min) / (max - min)) * (end - start),
    getValue: (position) => min + ((position - start) / (end - start)) * (max - min),
  };
}

export function createVerticalTitle(variable, x, y) {
  const transform = `translate(${x} ${y}) rotate(-90)`;
  return createSvgElement("text", { transform }, formatNameWithUnits(variable));
}

function createAxes(xScale, yScale) {
  const [width, height] = [xScale.length, yScale.length];
  const xTitle = formatNameWithUnits(xScale.variable);
  return [
    ...listTicks(xScale, xTitle === "time" ? 110 : 60).flatMap(({ position, label }) => [
      createSvgElement("path", { class: "grid-line", d: `M${position} 0v${height + 4}` }),
      createSvgElement("text", { x: position, y: height + 14 }, label),
    ]),
    ...listTicks(yScale, 36).flatMap(({ position, label }) => [
      createSvgElement("path", { class: "grid-line", d: `M-4 ${position}H${width}` }),
      createSvgElement("text", { class: "end", x: -8, y: position }, label),
    ]),
    createSvgElement("text", { x: width / 2, y: height + 34 }, xTitle),
    createVerticalTitle(yScale.variable, yScale.variable.name === "time" ? -92 : -66, height / 2),
  ];
}

/** `describePoint` returns the caption for the coordinates under the pointer. */
export function createPlotFrame(xScale, yScale, content, describePoint) {
  const [width, height] = [xScale.length, yScale.length];
  const surface = createSvgElement("rect", { class: "frame", width, height });
  const transform = `translate(${(FIGURE_WIDTH - width) / 2} ${TOP_MARGIN})`;
  const group = createSvgElement("g", { transform }, content, createAxes(xScale, yScale), surface);
  const viewBox = `0 0 ${FIGURE_WIDTH} ${TOP_MARGIN + height + BOTTOM_MARGIN}`;
  const caption = createElement("figcaption");
  const getPoint = ({ clientX, clientY }) => {
    const { x, y } = new DOMPoint(clientX, clientY).matrixTransform(group.getScreenCTM().inverse());
    const getValue = (scale, position) =>
      scale.getValue(Math.min(Math.max(position, 0), scale.length));
    return [getValue(xScale, x), getValue(yScale, y)];
  };
  surface.addEventListener("pointermove", (event) => {
    caption.textContent = describePoint(...getPoint(event));
  });
  const image = createSvgElement("svg", { viewBox, role: "img" }, group);
  return createElement("figure", {}, image, caption);
}

/** Describes one element of each variable, given as pairs of a variable and an index. */
export function describeElements(...pairs) {
  const describeElement = ([variable, index]) =>
    `${variable.name} ${formatCoordinate(variable, variable.values[index])}`;
  return pairs.map(describeElement).join(" · ");
}
