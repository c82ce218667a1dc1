// Draws a variable along one coordinate. Missing values interrupt the line.

import { createSvgElement } from "../dom.js";
import {
  MAX_PLOT_WIDTH,
  createPlotFrame,
  createScale,
  describeElements,
  findNearestIndex,
  getValueRange,
} from "./frame.js";

const HEIGHT = 280;
const MAX_MARKER_COUNT = 120;

function getPaddedRange(values, fraction) {
  const [min, max] = getValueRange(values);
  return [min - (max - min) * fraction, max + (max - min) * fraction];
}

export function createSeriesPlot(variable, coordinate) {
  const { values } = variable;
  const xScale = createScale(
    coordinate,
    getPaddedRange(coordinate.values, 0.01),
    0,
    MAX_PLOT_WIDTH,
  );
  const yScale = createScale(variable, getPaddedRange(values, 0.06), HEIGHT, 0);
  let line = "";
  let markers = "";
  values.forEach((value, index) => {
    if (Number.isFinite(value)) {
      const x = xScale.getPosition(coordinate.values[index]);
      const point = `${x.toFixed(1)} ${yScale.getPosition(value).toFixed(1)}`;
      const hasPredecessor = Number.isFinite(values[index - 1]);
      const isIsolated = !hasPredecessor && !Number.isFinite(values[index + 1]);
      line += `${hasPredecessor ? "L" : "M"}${point}`;
      markers += isIsolated || values.length <= MAX_MARKER_COUNT ? `M${point}h0` : "";
    }
  });
  const content = [
    createSvgElement("path", { class: "series", d: line }),
    createSvgElement("path", { class: "series markers", d: markers }),
  ];
  return createPlotFrame(xScale, yScale, content, (x) => {
    const index = findNearestIndex(coordinate.values, x);
    return describeElements([coordinate, index], [variable, index]);
  });
}
