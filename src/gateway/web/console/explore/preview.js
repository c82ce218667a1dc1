// A map of the dataset's first time step, on which the user drags a box.

import { createBlock, createCard, createNote, createSelect } from "../components.js";
import { createSvgElement } from "../dom.js";
import { createMapPlot } from "../plot/map.js";
import { runQuery } from "../result_stream.js";
import { createRenderer } from "../tasks.js";
import { getCoordinate, sliceVariable } from "./result_view.js";

const MAX_CELLS_PER_AXIS = 760;
const MIN_DRAG_PIXELS = 4;

function makePreviewQuery({ name, version, axes }, variableName) {
  const getStep = (axis) => Math.ceil(axis.size / MAX_CELLS_PER_AXIS);
  const otherAxes = Object.entries(axes).filter(([key]) => key !== "lat" && key !== "lon");
  return {
    dataset: name,
    version,
    variables: [variableName],
    box: Object.fromEntries(otherAxes.map(([axisName, axis]) => [axisName, axis.first])),
    filters: [{ name: "stride", lat: getStep(axes.lat), lon: getStep(axes.lon) }],
  };
}

/** Returns ascending bounds, with about the precision of one pixel of `scale`. */
function roundBounds(scale, ...bounds) {
  const digitCount = Math.max(0, Math.ceil(-Math.log10((scale.max - scale.min) / scale.length)));
  return bounds
    .sort((left, right) => left - right)
    .map((bound) => Number(bound.toFixed(digitCount)));
}

function enableDragging({ surface, xScale, yScale, getPoint }, onDrag) {
  let start;
  surface.ownerSVGElement.classList.add("selectable");
  surface.addEventListener("pointerdown", (event) => {
    start = event;
    surface.setPointerCapture(event.pointerId);
  });
  surface.addEventListener("lostpointercapture", () => (start = undefined));
  surface.addEventListener("pointermove", (event) => {
    if (start && Math.hypot(event.x - start.x, event.y - start.y) >= MIN_DRAG_PIXELS) {
      const [[startLon, startLat], [lon, lat]] = [getPoint(start), getPoint(event)];
      onDrag({ lat: roundBounds(yScale, startLat, lat), lon: roundBounds(xScale, startLon, lon) });
    }
  });
}

/** A box that crosses the map's seam has two rectangles. */
function createBoxRectangles({ xScale, yScale }, box) {
  if (!box.lat && !box.lon) {
    return [];
  }
  const [bottom, top] = (box.lat ?? [yScale.min, yScale.max]).map(yScale.getPosition);
  const [west, east] = box.lon ?? [xScale.min, xScale.max];
  const span = east >= west ? Math.min(east - west, 360) : 360 - ((west - east) % 360);
  const firstWest = west - 360 * Math.floor((west - xScale.min) / 360);
  return [firstWest, firstWest - 360].map((lon) =>
    createSvgElement("rect", {
      class: "selection",
      x: xScale.getPosition(lon),
      y: Math.min(top, bottom),
      width: Math.max(xScale.getPosition(lon + span) - xScale.getPosition(lon), 1),
      height: Math.max(Math.abs(bottom - top), 1),
    }),
  );
}

/** `onDrag` receives `lat` and `lon` bounds. Returns the `element` and the function `showBox`. */
export function createPreview(dataset, variableNames, onDrag, pageSignal) {
  if (!dataset.axes.lat || !dataset.axes.lon) {
    const note = createNote("This dataset has no map, because it lacks lat or lon.");
    return { element: createCard(["Preview"], note), showBox: () => {} };
  }
  const content = createBlock("stack", createNote("Loading…"));
  const renderContent = createRenderer(content, pageSignal);
  let map;
  let overlay;
  let currentBox = {};
  const showBox = (box) => {
    currentBox = box;
    overlay?.replaceChildren(...createBoxRectangles(map, box));
  };
  const loadMap = async (signal) => {
    const result = await runQuery(makePreviewQuery(dataset, selector.value), signal);
    const coordinates = ["lat", "lon"].map((name) => getCoordinate(result, name));
    map = createMapPlot(sliceVariable(result.variables[0]), ...coordinates);
    // A nested svg element clips its children.
    overlay = createSvgElement("svg", { width: map.xScale.length, height: map.yScale.length });
    map.surface.before(overlay);
    enableDragging(map, onDrag);
    showBox(currentBox);
    return [map.element];
  };
  const onchange = () => renderContent(loadMap);
  const selector = createSelect(variableNames, { "aria-label": "Preview variable", onchange });
  renderContent(loadMap);
  const notes = ["Drag to select a box", dataset.axes.time?.first.replace("T", " ")];
  const heading = ["Preview", createNote(notes.filter(Boolean).join(" · ")), selector];
  return { element: createCard(heading, content), showBox };
}
