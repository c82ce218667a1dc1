// Lets the user drag a box on a map, after a click on a button or with the shift key.

import { createButton } from "../components.js";
import { WORLD_OFFSETS } from "./base_map.js";

const MIN_DRAG_PIXELS = 4;
const STYLE = { color: "#e8362f", weight: 2, fillColor: "#fff", fillOpacity: 0.2, interactive: false };

/** Returns ascending bounds, with about the precision of one pixel. */
function roundBounds(map, ...bounds) {
  const digitCount = Math.max(0, Math.ceil(-Math.log10(360 / 256 / 2 ** map.getZoom())));
  return bounds.sort((left, right) => left - right).map((bound) => Number(bound.toFixed(digitCount)));
}

function convertToBox(map, start, end) {
  const offset = 360 * Math.floor((Math.min(start.lng, end.lng) + 180) / 360);
  return {
    lat: roundBounds(map, start.lat, end.lat),
    lon: roundBounds(map, start.lng - offset, end.lng - offset),
  };
}

function createRectangles(box) {
  if (!box.lat && !box.lon) {
    return [];
  }
  const [south, north] = box.lat ?? [-90, 90];
  const [west, east] = box.lon ?? [-180, 180];
  const span = east >= west ? Math.min(east - west, 360) : 360 - ((west - east) % 360);
  return WORLD_OFFSETS.map((offset) => {
    const corners = [
      [south, west + offset],
      [north, west + offset + span],
    ];
    return L.rectangle(corners, STYLE);
  });
}

/** `onSelect` receives `lat` and `lon` bounds. Returns the `button` and the function `showBox`. */
export function enableBoxSelection(map, onSelect) {
  const surface = map.getContainer();
  const rectangles = L.layerGroup().addTo(map);
  const showBox = (box) => {
    rectangles.clearLayers();
    createRectangles(box).forEach((rectangle) => rectangle.addTo(rectangles));
  };
  const setArmed = (isArmed) => {
    button.ariaPressed = String(isArmed);
    surface.classList.toggle("selecting", isArmed);
    map.dragging[isArmed ? "disable" : "enable"]();
  };
  const button = createButton("Select box", () => setArmed(button.ariaPressed !== "true"));
  let start;
  let box;
  surface.addEventListener("pointerdown", (event) => {
    box = undefined;
    start = event.shiftKey || button.ariaPressed === "true" ? event : undefined;
    if (start) {
      surface.setPointerCapture(event.pointerId);
    }
  });
  surface.addEventListener("pointermove", (event) => {
    if (start && Math.hypot(event.x - start.x, event.y - start.y) >= MIN_DRAG_PIXELS) {
      box = convertToBox(map, ...[start, event].map((end) => map.mouseEventToLatLng(end)));
      showBox(box);
    }
  });
  surface.addEventListener("pointerup", () => {
    start = undefined;
    if (box) {
      setArmed(false);
      onSelect(box);
    }
  });
  // The end of a drag is no click on the map.
  surface.addEventListener("click", (event) => box && event.stopImmediatePropagation(), true);
  return { button, showBox };
}
