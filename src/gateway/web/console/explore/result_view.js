// Shows a result as a number, a series or a map, with a slider for each further dimension.

import { createBlock, createField, createFigures, createSelect } from "../components.js";
import { createElement } from "../dom.js";
import { formatNameWithUnits, formatNumber } from "../format.js";
import { createResultMap } from "../map/result_map.js";
import { describeElements } from "../plot/frame.js";
import { createMapPlot } from "../plot/map.js";
import { createSeriesPlot } from "../plot/series.js";

/** Returns the coordinate of dimension `name`, with its `bounds` if it has any. */
function getCoordinate(result, name) {
  const findCoordinate = (key) => result.coordinates.find((coordinate) => coordinate.name === key);
  const coordinate = findCoordinate(name);
  return { ...coordinate, bounds: findCoordinate(coordinate.attributes.bounds)?.values };
}

/** Returns `variable` with the values from `begin` to `end`, and NaN in missing cells. */
function sliceVariable(variable, begin, end) {
  const decodeValue = (value) => (Number(value) === variable.fill_value ? NaN : Number(value));
  const values = Float64Array.from(variable.values.subarray(begin, end), decodeValue);
  return { ...variable, values };
}

function createPlot(variable, coordinates) {
  if (coordinates.length === 0) {
    return createFigures({ [formatNameWithUnits(variable)]: formatNumber(variable.values[0]) });
  }
  const createFigure = coordinates.length === 1 ? createSeriesPlot : createMapPlot;
  return createFigure(variable, ...coordinates);
}

function createSlider(coordinate) {
  const max = coordinate.values.length - 1;
  const control = createElement("input", { type: "range", max, value: 0 });
  return { coordinate, control, label: createElement("span") };
}

export function createResultView(result) {
  const coordinates = result.axes
    .filter((axis) => axis.size > 1)
    .map((axis) => getCoordinate(result, axis.name));
  const plotted = coordinates.slice(-2);
  const cellCount = plotted.reduce((count, coordinate) => count * coordinate.values.length, 1);
  const sliders = coordinates.slice(0, -2).map(createSlider);
  const isGeographic = plotted.map(({ name }) => name).join() === "lat,lon";
  const map = isGeographic ? createResultMap(...plotted) : undefined;
  const plot = createElement("div", {}, map?.element);
  const showSlice = () => {
    let sliceIndex = 0;
    for (const { coordinate, control, label } of sliders) {
      sliceIndex = sliceIndex * coordinate.values.length + control.valueAsNumber;
      label.textContent = describeElements([coordinate, control.valueAsNumber]);
    }
    const begin = sliceIndex * cellCount;
    const variable = result.variables[selector.selectedIndex];
    const slice = sliceVariable(variable, begin, begin + cellCount);
    map ? map.showSlice(variable, slice) : plot.replaceChildren(createPlot(slice, plotted));
  };
  const selector = createSelect(
    result.variables.map(({ name }) => name),
    { onchange: showSlice },
  );
  sliders.forEach(({ control }) => control.addEventListener("input", showSlice));
  showSlice();
  const sliderFields = sliders.map(({ label, control }) => createField(label, control));
  const fields = [result.variables.length > 1 && createField("Variable", selector), ...sliderFields];
  return [fields.some(Boolean) && createBlock("fields", fields), plot];
}
