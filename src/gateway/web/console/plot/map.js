// Draws a variable over two coordinates other than lat and lon as a raster with a color bar.

import { createElement, createSvgElement } from "../dom.js";
import {
  MAX_PLOT_WIDTH,
  createPlotFrame,
  createScale,
  createVerticalTitle,
  describeElements,
  findNearestIndex,
  getValueRange,
} from "./frame.js";
import { listTicks } from "./ticks.js";

const HEIGHT = 380;
// In cell widths. Covers rounded bounds and unequal months.
const MAX_CELL_RADIUS = 0.65;
const COLOR_BAR_WIDTH = 12;
// The colors of the gateway's tiles.
const SEQUENTIAL_COLORS = [
  [60, 10, 90],
  [62, 72, 140],
  [42, 122, 145],
  [36, 168, 130],
  [124, 208, 80],
  [252, 232, 40],
];
const DIVERGING_COLORS = [
  [10, 50, 110],
  [55, 130, 190],
  [165, 205, 228],
  [250, 250, 248],
  [246, 180, 150],
  [205, 80, 65],
  [110, 5, 30],
];

export function selectColors(isDiverging) {
  return isDiverging ? DIVERGING_COLORS : SEQUENTIAL_COLORS;
}

function interpolateColor(colors, fraction) {
  const position = Math.min(Math.max(fraction, 0), 1) * (colors.length - 1);
  const index = Math.min(Math.floor(position), colors.length - 2);
  const [low, high] = colors.slice(index);
  return low.map((value, channel) => value + (high[channel] - value) * (position - index));
}

/** Values that extend similarly far on both sides of zero get colors that are centred on it. */
export function chooseColorScale(values) {
  const [min, max] = getValueRange(values);
  const magnitude = Math.max(-min, max);
  return Math.min(-min, max) > magnitude / 5
    ? { colors: DIVERGING_COLORS, min: -magnitude, max: magnitude }
    : { colors: SEQUENTIAL_COLORS, min, max };
}

/** `getFraction` maps a pixel to [0, 1], or to NaN for a missing cell. */
export function paintPixels(canvas, colors, getFraction) {
  const { width, height } = canvas;
  const image = new ImageData(width, height);
  for (let index = 0; index < width * height; ++index) {
    const fraction = getFraction(index % width, Math.floor(index / width));
    if (Number.isFinite(fraction)) {
      image.data.set(interpolateColor(colors, fraction), 4 * index);
      image.data[4 * index + 3] = 255;
    }
  }
  canvas.getContext("2d").putImageData(image, 0, 0);
}

function createRaster(x, width, height, colors, getFraction) {
  const canvas = createElement("canvas", { width, height });
  paintPixels(canvas, colors, getFraction);
  return createSvgElement("foreignObject", { x, width, height }, canvas);
}

function createColorBar(variable, { colors, min, max }, x, height) {
  const ticks = listTicks(createScale(variable, [min, max], height, 0), 36);
  return [
    createRaster(x, COLOR_BAR_WIDTH, height, colors, (_, row) => 1 - row / height),
    ...ticks.map(({ position, label }) =>
      createSvgElement("text", { class: "start", x: x + COLOR_BAR_WIDTH + 5, y: position }, label),
    ),
    createVerticalTitle(variable, x + 74, height / 2),
  ];
}

/** Returns the range between the outer cell edges. */
export function getExtent({ values, bounds }) {
  if (bounds || values.length === 1) {
    return getValueRange(bounds ?? values);
  }
  return getValueRange([1.5 * values[0] - values[1] / 2, 1.5 * values.at(-1) - values.at(-2) / 2]);
}

function createScales(rows, columns) {
  return [
    createScale(columns, getExtent(columns), 0, MAX_PLOT_WIDTH),
    createScale(rows, getExtent(rows), HEIGHT, 0),
  ];
}

/** Returns a function that maps a coordinate to the index of its cell, or to NaN in a gap. */
export function createCellLocator({ name, values, bounds }) {
  const distances = Float64Array.from(values.slice(1), (value, index) => value - values[index]);
  const medianSpacing = distances.sort()[(distances.length - 1) >> 1] ?? Infinity;
  // The bounds of a time step may be much shorter than the period that it stands for.
  const minWidth = bounds && (name === "lat" || name === "lon") ? 0 : medianSpacing;
  const containsCoordinate = (index, coordinate) => {
    const [lower, upper] = [0, 1].map((side) => bounds?.[2 * index + side] ?? values[index]);
    return (
      Math.abs(coordinate - (lower + upper) / 2) <= MAX_CELL_RADIUS * Math.abs(upper - lower) ||
      Math.abs(coordinate - values[index]) <= MAX_CELL_RADIUS * minWidth
    );
  };
  return (coordinate) => {
    const index = findNearestIndex(values, coordinate);
    const isCovered = [-1, 0, 1].some((offset) => containsCoordinate(index + offset, coordinate));
    return isCovered || name === "level" ? index : NaN;
  };
}

/** `variable.values` is row-major over the coordinates `rows` and `columns`. */
export function createMapPlot(variable, rows, columns) {
  const [xScale, yScale] = createScales(rows, columns);
  const [findColumn, findRow] = [columns, rows].map(createCellLocator);
  const listCells = (scale, findCell) =>
    Array.from({ length: scale.length }, (_, pixel) => findCell(scale.getValue(pixel + 0.5)));
  const [columnByPixel, rowByPixel] = [listCells(xScale, findColumn), listCells(yScale, findRow)];
  const getCellIndex = (row, column) => row * columns.values.length + column;
  const colorScale = chooseColorScale(variable.values);
  const { colors, min, max } = colorScale;
  const getFraction = (x, y) =>
    (variable.values[getCellIndex(rowByPixel[y], columnByPixel[x])] - min) / (max - min);
  const content = [
    createRaster(0, xScale.length, yScale.length, colors, getFraction),
    ...createColorBar(variable, colorScale, xScale.length + 14, yScale.length),
  ];
  return createPlotFrame(xScale, yScale, content, (x, y) => {
    const [row, column] = [findRow(y), findColumn(x)];
    if (Number.isNaN(row + column)) {
      return "";
    }
    return describeElements([rows, row], [columns, column], [variable, getCellIndex(row, column)]);
  });
}
