// Finds datasets that the user may read, by words, dates and area.

import { requestJson } from "../api.js";
import {
  createBlock,
  createField,
  createPageLink,
  createPageTitle,
  createTable,
} from "../components.js";
import { createElement } from "../dom.js";
import { readValue } from "../explore/parameter_values.js";
import { AXIS_NAMES } from "../explore/selection_form.js";
import { formatBytes, formatNumber, formatShape } from "../format.js";
import { createRenderer, waitMilliseconds } from "../tasks.js";

const DEBOUNCE_MILLISECONDS = 250;
const MAX_LISTED_VARIABLE_COUNT = 6;
const PLACEHOLDERS = {
  Words: "chlorophyll",
  From: "1998",
  To: "2020-06",
  South: -90,
  North: 90,
  West: -180,
  East: 180,
};

export const PIXEL_POSITION_NAMES = ["lat", "lon", "time"];

export function formatDatasetShape({ shape, variable_names }) {
  if (PIXEL_POSITION_NAMES.every((name, index) => variable_names[index] === name)) {
    return "swaths";
  }
  const names = AXIS_NAMES.filter((name) => name in shape);
  return formatShape(names.map((name) => ({ name, size: shape[name] })));
}

function formatRange(range, formatLimit) {
  return [...new Set(range?.map(formatLimit))].join(" to ");
}

function formatVariableNames({ variable_names: names }) {
  const omittedCount = names.length - MAX_LISTED_VARIABLE_COUNT;
  const text = names.slice(0, MAX_LISTED_VARIABLE_COUNT).join(", ");
  return omittedCount > 0 ? `${text} and ${omittedCount} more` : text;
}

function createLines(...lines) {
  return lines.map((line, index) => createBlock(index === 0 ? "line" : "muted", line));
}

const formatDegrees = (value) => `${Number(value.toFixed(2))}°`;
const COLUMNS = {
  Name: ({ name, title }) => createLines(createPageLink("datasets", name), title),
  Variables: formatVariableNames,
  Dates: ({ time }) => createLines(formatRange(time, (date) => date.split("T")[0])),
  Latitude: ({ lat }) => createLines(formatRange(lat, formatDegrees)),
  Longitude: ({ lon }) => createLines(formatRange(lon, formatDegrees)),
  Resolution: ({ resolution_degrees: degrees }) => degrees && `${formatNumber(degrees, 3)}°`,
  "Uncompressed size": (dataset) =>
    createLines(formatBytes(dataset.uncompressed_bytes), formatDatasetShape(dataset)),
  Version: ({ version, commit_time }) =>
    createLines(version, createLines(commit_time.split("T")[0])),
};

function readCriteria(inputs) {
  const readText = (name) => readValue(inputs[name], "text", name);
  const readBounds = (...names) => {
    const bounds = names.map((name) => readValue(inputs[name], "number", name));
    const filledBounds = bounds.map((bound, index) => bound ?? PLACEHOLDERS[names[index]]);
    return bounds.some((bound) => bound !== undefined) ? filledBounds : undefined;
  };
  return Object.entries({
    text: readText("Words"),
    first_date: readText("From"),
    last_date: readText("To"),
    lat: readBounds("South", "North"),
    lon: readBounds("West", "East"),
  }).filter(([, value]) => value !== undefined);
}

async function createResultTable(criteria, signal) {
  const datasets = [];
  for (let position = []; position; ) {
    const parameters = new URLSearchParams([...criteria, ...position]);
    const page = await requestJson(`search?${parameters}`, { signal });
    datasets.push(...page.datasets);
    position = page.next && [["after", page.next]];
  }
  const emptyText = criteria.length ? "No match." : "No datasets. Add one with `nearcut ingest`.";
  return [createTable(datasets, COLUMNS, emptyText)];
}

export async function createDatasetListPage(pageSignal) {
  const inputs = Object.fromEntries(
    Object.entries(PLACEHOLDERS).map(([name, placeholder]) => [
      name,
      createElement("input", { name, placeholder, class: name === "Words" && "wide" }),
    ]),
  );
  const results = createBlock("stack", await createResultTable([], pageSignal));
  const renderResults = createRenderer(results, pageSignal);
  const oninput = () =>
    renderResults(async (signal) => {
      await waitMilliseconds(DEBOUNCE_MILLISECONDS);
      return createResultTable(readCriteria(inputs), signal);
    });
  const fields = Object.entries(inputs).map(([name, input]) => createField(name, input));
  const form = createElement("search", { class: "map-fields", oninput }, fields);
  return [createPageTitle("Datasets"), createBlock("card", form, results)];
}
