// Shows the slices of a result that has the dimensions lat and lon on a map.

import { createBlock, createErrorMessage } from "../components.js";
import { formatNameWithUnits } from "../format.js";
import { describeElements, getValueRange } from "../plot/frame.js";
import {
  chooseColorScale,
  createCellLocator,
  getExtent,
  paintPixels,
  selectColors,
} from "../plot/map.js";
import { createBaseMap } from "./base_map.js";
import { createColorControls } from "./color_controls.js";
import { createCanvasLayer } from "./land.js";

const MAX_SAMPLE_COUNT = 100000;
const TAIL_FRACTION = 0.01;

/** Leaves out 1% of the values of all slices at each end. */
function fitRange({ values, fill_value }, isLogarithmic) {
  const step = Math.ceil(values.length / MAX_SAMPLE_COUNT) | 1;
  const samples = Float64Array.from({ length: Math.ceil(values.length / step) }, (_, index) =>
    Number(values[index * step]),
  )
    .filter((value) => Number.isFinite(value) && value !== fill_value)
    .filter((value) => value > 0 || !isLogarithmic)
    .sort();
  const tailCount = Math.floor(samples.length * TAIL_FRACTION);
  const [low, high] = [samples[tailCount], samples.at(-1 - tailCount)];
  const { min, max } = chooseColorScale(low < high ? [low, high] : getValueRange(samples));
  return [isLogarithmic ? min || 0.1 : min, max];
}

/** Returns the `element`, and `showSlice`, which takes a variable and one slice of it. */
export function createResultMap(rows, columns) {
  const [[south, north], [west, east]] = [rows, columns].map(getExtent);
  const [findRow, findColumnFromWest] = [rows, columns].map(createCellLocator);
  const findColumn = (lon) => findColumnFromWest(lon - 360 * Math.floor((lon - west) / 360));
  const getCellIndex = (row, column) => row * columns.values.length + column;
  let variable;
  let slice;
  const describePoint = ({ lat, lng }) => {
    const [row, column] = [findRow(lat), findColumn(lng)];
    return Number.isNaN(row + column)
      ? ""
      : describeElements([rows, row], [columns, column], [slice, getCellIndex(row, column)]);
  };
  const cellDegrees = (east - west) / columns.values.length;
  const nativeZoom = Math.max(Math.ceil(Math.log2(360 / 256 / cellDegrees)), 0);
  const baseMap = createBaseMap({ bounds: [west, south, east, north], nativeZoom, describePoint });
  const message = createErrorMessage();
  const showValues = async () => {
    const scale = controls.selector.value;
    const range = await controls.readRange(() => fitRange(variable, scale === "log"));
    const transform = scale === "log" ? (value) => Math.log(Math.max(value, range[0])) : Number;
    const [min, max] = range.map(transform);
    const colors = selectColors(scale === "linear" && min === -max);
    const { values } = slice;
    const drawTile = async (canvas, { x, y, z }) => {
      const positions = Array.from({ length: 256 }, (_, pixel) =>
        baseMap.map.unproject([256 * x + pixel + 0.5, 256 * y + pixel + 0.5], z),
      );
      const rowByPixel = positions.map(({ lat }) => findRow(lat));
      const columnByPixel = positions.map(({ lng }) => findColumn(lng));
      paintPixels(canvas, colors, (column, row) => {
        const value = values[getCellIndex(rowByPixel[row], columnByPixel[column])];
        return (transform(value) - min) / (max - min);
      });
    };
    baseMap.showLayer(createCanvasLayer(drawTile, { className: "data" }));
    const legend = { range, scale, colors: colors.map((color) => `rgb(${color})`) };
    controls.showLegend(legend, formatNameWithUnits(variable));
  };
  const update = () => {
    message.textContent = "";
    showValues().catch((error) => (message.textContent = error.message));
  };
  const controls = createColorControls(update);
  return {
    element: createBlock(
      "stack",
      createBlock("map-fields", controls.fields),
      message,
      baseMap.element,
      controls.legendElement,
    ),
    showSlice: (newVariable, newSlice) => {
      if (newVariable !== variable) {
        controls.clearRange();
      }
      [variable, slice] = [newVariable, newSlice];
      update();
    },
  };
}
