// The map of a dataset, from the gateway's tiles. A drag selects a box, and a click shows a series.

import { requestJson, sendRequest } from "../api.js";
import {
  createBlock,
  createButton,
  createCard,
  createErrorMessage,
  createField,
  createNote,
  createSelect,
} from "../components.js";
import { createElement } from "../dom.js";
import { formatNameWithUnits } from "../format.js";
import { createBaseMap } from "../map/base_map.js";
import { enableBoxSelection } from "../map/box_selection.js";
import { createColorControls } from "../map/color_controls.js";
import { createCanvasLayer } from "../map/land.js";
import { createRenderer, waitMilliseconds } from "../tasks.js";
import { createPointSeries } from "./point_series.js";

const SLIDER_DEBOUNCE_MILLISECONDS = 80;
// Beyond the zoom level at which a pixel is smaller than a cell, the browser enlarges the tiles.
const EXTRA_TILE_ZOOM_COUNT = 4;

function getTilePath({ name, version }, ...segments) {
  return [`${name}@${version}`, ...segments].map(encodeURIComponent).join("/");
}

/** Returns the response of /tiles/DATASET/axes.json, or undefined if the dataset has no map. */
export async function fetchMapAxes(dataset, signal) {
  const { lat, lon, y, x } = dataset.axes;
  if ((lat && lon) || (y && x) || dataset.swath) {
    return requestJson(getTilePath(dataset, "axes.json"), { root: "tiles", signal });
  }
}

/** Returns undefined unless `text` has `count` numbers. */
function parseNumbers(text, count) {
  const numbers = text?.split(",").map(Number);
  return numbers?.length === count && numbers.every(Number.isFinite) ? numbers : undefined;
}

function formatParameters(values) {
  return new URLSearchParams(Object.entries(values).filter(([, value]) => (value ?? "") !== ""));
}

function createTileLayer(path, parameters, nativeZoom, pageSignal) {
  const controllers = new WeakMap();
  const drawTile = async (canvas, { x, y, z }) => {
    controllers.set(canvas, new AbortController());
    const signal = AbortSignal.any([pageSignal, controllers.get(canvas).signal]);
    try {
      const url = `${path}/${z}/${x}/${y}.png?${parameters}`;
      const response = await sendRequest(url, { root: "tiles", signal });
      canvas.getContext("2d").drawImage(await createImageBitmap(await response.blob()), 0, 0);
    } catch (error) {
      if (!signal.aborted) {
        throw error;
      }
    }
  };
  const options = { className: "data", maxNativeZoom: nativeZoom + EXTRA_TILE_ZOOM_COUNT };
  return createCanvasLayer(drawTile, options).on("tileunload", ({ tile }) =>
    controllers.get(tile).abort(),
  );
}

function createTimeSlider(times, initialTime, onInput) {
  const max = times.length - 1;
  // A link may have only the date.
  const initialIndex = times.findIndex((time) => time.startsWith(initialTime));
  const value = initialIndex < 0 ? max : initialIndex;
  const control = createElement("input", { type: "range", max, value, "aria-label": "Time" });
  const label = createElement("output");
  const getTime = () => times[control.valueAsNumber] ?? "latest";
  const showLabel = () => (label.textContent = getTime().replace("T", " ").replace(" 00:00:00", ""));
  const selectIndex = (index) => {
    control.value = index;
    showLabel();
    onInput();
  };
  const createStepButton = (text, title, offset) =>
    createButton(text, () => selectIndex(control.valueAsNumber + offset), { "aria-label": title });
  control.addEventListener("input", () => selectIndex(control.value));
  showLabel();
  const element = createBlock(
    "time-slider",
    max > 0 && [createStepButton("‹", "Earlier", -1), control, createStepButton("›", "Later", 1)],
    label,
  );
  element.hidden = times.length === 0;
  return { element, getTime, selectIndex };
}

/**
 * `state` has the parameters of the page's link, and `onChange` receives those of the map.
 * `onSelect` receives `lat` and `lon` bounds. Returns the `element` and the function `showBox`.
 */
export function createPreview({ dataset, axes, variableNames, state, onSelect, onChange }, signal) {
  if (!axes) {
    const note = createNote("This dataset has no map, because it lacks lat or lon.");
    return { element: createCard(["Map"], note), showBox: () => {} };
  }
  const { bounds, native_zoom: nativeZoom, times, levels } = axes;
  const baseMap = createBaseMap({ bounds, nativeZoom, view: parseNumbers(state.view, 3) });
  const { map } = baseMap;
  const status = createBlock("stack");
  const renderStatus = createRenderer(status, signal);
  // The fitted limits stay while the time changes, so that steps can be compared.
  let fittedRange;
  let tileUrl = "";
  let isScaleChosen = Boolean(state.scale);
  const refitColors = () => {
    fittedRange = undefined;
    series.refresh();
    showMap();
  };
  const createChoice = (name, values, initialValue, onchange) => {
    const selector = createSelect(values.map(String), { name, onchange });
    selector.selectedIndex = Math.max(values.map(String).indexOf(initialValue), 0);
    return selector;
  };
  const variableSelector = createChoice("Variable", variableNames, state.variable, () => {
    colors.clearRange();
    colors.selector.value = "linear";
    isScaleChosen = false;
    refitColors();
  });
  const levelSelector = createChoice("Level", levels, state.level, refitColors);
  const maskInput = createElement("input", {
    name: "Mask",
    class: "wide",
    value: state.mask,
    placeholder: "quality_level" in dataset.variables ? "quality_level >= 4" : "an expression",
    spellcheck: "false",
    autocomplete: "off",
    onchange: refitColors,
  });
  const colors = createColorControls(
    ({ target }) => {
      if (target === colors.selector) {
        [fittedRange, isScaleChosen] = [undefined, true];
        colors.clearRange();
      }
      showMap();
    },
    { range: parseNumbers(state.range, 2), scale: state.scale },
  );
  const slider = createTimeSlider(times, state.time, () => showMap(SLIDER_DEBOUNCE_MILLISECONDS));
  const readSelection = () => ({
    variable: variableSelector.value,
    level: levelSelector.value,
    mask: maskInput.value.trim(),
  });
  const series = createPointSeries(dataset, map, readSelection, onChange, signal);

  async function loadLayer(taskSignal) {
    const { variable, ...selection } = readSelection();
    const path = getTilePath(dataset, variable, slider.getTime());
    const fetchLegend = (range) => {
      const parameters = formatParameters({ ...selection, scale: colors.selector.value, range });
      return requestJson(`${path}/legend.json?${parameters}`, { root: "tiles", signal: taskSignal });
    };
    const fitRange = async () => {
      const legend = await fetchLegend();
      if (isScaleChosen || legend.suggested_scale === colors.selector.value) {
        return legend.range;
      }
      colors.selector.value = legend.suggested_scale;
      return (await fetchLegend()).range;
    };
    const range = await colors.readRange(async () => (fittedRange ??= await fitRange()));
    const legend = await fetchLegend(range);
    const parameters = { ...selection, scale: legend.scale, range };
    const layer = createTileLayer(path, formatParameters(parameters), nativeZoom, signal);
    layer.on("tileerror", ({ error }) => status.replaceChildren(createErrorMessage(error.message)));
    layer.on("loading load", ({ type }) => (baseMap.element.ariaBusy = type === "loading"));
    baseMap.showLayer(layer);
    tileUrl = `${new URL(`tiles/${path}`, location.href)}/{z}/{x}/{y}.png?${formatParameters(parameters)}`;
    colors.showLegend(legend, formatNameWithUnits({ ...dataset.variables[variable], name: variable }));
    onChange({ variable, time: slider.getTime(), ...parameters });
  }

  function showMap(delayMilliseconds = 0) {
    baseMap.element.ariaBusy = true;
    status.replaceChildren();
    renderStatus(async (taskSignal) => {
      await waitMilliseconds(delayMilliseconds);
      await loadLayer(taskSignal).catch((error) => {
        baseMap.element.ariaBusy = taskSignal.aborted;
        throw error;
      });
      return [];
    });
  }

  const selection = enableBoxSelection(map, onSelect);
  baseMap.buttons.append(selection.button);
  map.on("moveend", () => {
    const { lat, lng } = map.getCenter();
    onChange({ view: [lat.toFixed(4), lng.toFixed(4), map.getZoom()] });
  });
  series.showPoint(parseNumbers(state.point, 2));
  showMap();

  // The map follows changes of the selection's first date.
  let firstDate;
  const showBox = (box) => {
    selection.showBox(box);
    const date = box.time?.[0] ?? "";
    const index = times.findIndex((time) => time >= date);
    if (date && firstDate !== undefined && date !== firstDate && index >= 0) {
      slider.selectIndex(index);
    }
    firstDate = date;
  };
  const fields = createBlock(
    "map-fields",
    createField("Variable", variableSelector),
    levels.length > 1 && createField("Level", levelSelector),
    createField("Mask", maskInput),
    colors.fields,
  );
  const urlButton = createButton("Copy tile URL", () => navigator.clipboard.writeText(tileUrl), {
    title: "For an XYZ connection in QGIS",
  });
  const element = createCard(
    ["Map", createNote("Click for a series · Shift and drag for a box"), urlButton],
    fields,
    slider.element,
    status,
    baseMap.element,
    colors.legendElement,
    series.element,
  );
  return { element, showBox };
}
