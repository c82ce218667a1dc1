// The series at the position on a dataset's map that the user has clicked.

import { createBlock, createButton, createNote } from "../components.js";
import { createElement } from "../dom.js";
import { WORLD_OFFSETS } from "../map/base_map.js";
import { runQuery } from "../result_stream.js";
import { createRenderer } from "../tasks.js";
import { createResultView } from "./result_view.js";

const SWATH_BIN_DEGREES = 0.25;
const MARKER_STYLE = { radius: 5, color: "#fff", weight: 2, fillColor: "#e8362f", fillOpacity: 1 };

/** A swath has no fixed cells, so its series is the daily mean of the pixels in a bin. */
function makeSeriesQuery({ name, version, swath }, { variable, level, mask }, [lat, lon]) {
  const getBin = (value) =>
    [0, 1].map((side) => (Math.floor(value / SWATH_BIN_DEGREES) + side) * SWATH_BIN_DEGREES);
  const filters = [
    mask && { name: "mask", keep: mask },
    swath && { name: "regrid", resolution: SWATH_BIN_DEGREES },
    { name: "point", lat, lon },
  ];
  const box = swath ? { lat: getBin(lat), lon: getBin(lon) } : level ? { level: Number(level) } : {};
  return { dataset: name, version, variables: [variable], box, filters: filters.filter(Boolean) };
}

/** `onChange` receives the link's parameter `point`. */
export function createPointSeries(dataset, map, readSelection, onChange, pageSignal) {
  const content = createBlock("stack");
  const title = createElement("strong");
  const closeButton = createButton("✕", () => showPoint(), { class: "icon", "aria-label": "Close" });
  const element = createBlock("stack point-series", createBlock("row", title, closeButton), content);
  const renderContent = createRenderer(content, pageSignal);
  const markers = L.layerGroup().addTo(map);
  let currentPoint;
  /** `point` is a latitude and a longitude, or undefined to hide the series. */
  const showPoint = (point) => {
    currentPoint = point;
    element.hidden = !point;
    onChange({ point });
    content.replaceChildren(createNote("Loading…"));
    markers.clearLayers();
    renderContent(async (signal) => {
      if (!point) {
        return [];
      }
      const { lat, lng } = L.latLng(point).wrap();
      for (const offset of WORLD_OFFSETS) {
        L.circleMarker([lat, lng + offset], { ...MARKER_STYLE, interactive: false }).addTo(markers);
      }
      title.textContent = `At lat ${lat}, lon ${Number(lng.toFixed(4))}`;
      const query = makeSeriesQuery(dataset, readSelection(), [lat, lng]);
      return createResultView(await runQuery(query, signal));
    });
  };
  map.on("click", ({ latlng }) =>
    showPoint([latlng.lat, latlng.lng].map((value) => Number(value.toFixed(4)))),
  );
  return { element, showPoint, refresh: () => showPoint(currentPoint) };
}
