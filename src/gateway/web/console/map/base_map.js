// A Leaflet map with coastlines and one layer of data. Leaflet's own controls write markup, which
// the page's policy forbids, so it has none of them.

import { createBlock, createButton } from "../components.js";
import { createElement } from "../dom.js";
import { formatNumber } from "../format.js";
import { createLandLayers } from "./land.js";

// The first view of a larger area leaves out the poles, which the projection enlarges.
const MAX_FITTED_LATITUDE = 62;
// Zoom levels are whole, so a view that crops this much at each edge is better than the next one.
const MAX_CROPPED_FRACTION = 0.12;
// The map repeats the world, so a shape is drawn at these distances in longitude.
export const WORLD_OFFSETS = [-720, -360, 0, 360, 720];
const MAX_ZOOM = 18;
const MAGNIFYING_ZOOM_COUNT = 6;

function fitView(map, [west, south, east, north]) {
  const isGlobal = south < -MAX_FITTED_LATITUDE / 2 && north > MAX_FITTED_LATITUDE / 2;
  const limit = isGlobal ? MAX_FITTED_LATITUDE : 85;
  const clamp = (lat) => Math.min(Math.max(lat, -limit), limit);
  const corners = [
    [clamp(south), west],
    [clamp(north), east],
  ];
  map.fitBounds(corners, { animate: false, padding: map.getSize().multiplyBy(-MAX_CROPPED_FRACTION) });
}

function describePosition({ lat, lng }) {
  return `lat ${formatNumber(lat, 5)} · lon ${formatNumber(lng, 6)}`;
}

/**
 * `bounds` are west, south, east and north. `view`, if given, is a latitude, a longitude and a zoom
 * level. `describePoint` returns the caption for the position under the pointer.
 */
export function createBaseMap({ bounds, nativeZoom, view, describePoint }) {
  const surface = createBlock("map");
  const renderer = L.svg();
  const map = L.map(surface, {
    zoomControl: false,
    attributionControl: false,
    boxZoom: false,
    doubleClickZoom: false,
    fadeAnimation: false,
    trackResize: false,
    minZoom: 1,
    maxZoom: Math.min(nativeZoom + MAGNIFYING_ZOOM_COUNT, MAX_ZOOM),
    // A shape that is added before the first view needs its renderer to be on the map already.
    renderer,
    layers: [renderer, ...createLandLayers()],
  });
  let hasView = false;
  new ResizeObserver(() => {
    map.invalidateSize();
    if (!hasView && surface.clientWidth > 0) {
      hasView = true;
      view ? map.setView(view.slice(0, 2), view[2]) : fitView(map, bounds);
    }
  }).observe(surface);
  const caption = createElement("figcaption");
  map.on("mousemove", ({ latlng }) => {
    caption.textContent = (describePoint ?? describePosition)(latlng.wrap());
  });
  const buttons = createBlock(
    "map-buttons",
    createButton("+", () => map.zoomIn(), { "aria-label": "Zoom in" }),
    createButton("−", () => map.zoomOut(), { "aria-label": "Zoom out" }),
  );
  const credit = createBlock("map-credit", "Leaflet · Natural Earth");
  let layers = [];
  /** The visible layer stays until the new one is complete. */
  const showLayer = (layer) => {
    layers.splice(1).forEach((incomplete) => incomplete.remove());
    layers.push(layer);
    layer.once("load", () => {
      layers.filter((other) => other !== layer).forEach((other) => other.remove());
      layers = [layer];
    });
    layer.setZIndex(2).addTo(map);
  };
  const element = createElement("figure", {}, createBlock("map-frame", surface, buttons, credit), caption);
  return { element, map, buttons, showLayer };
}
