// Formats numbers for display.

import { formatDateTime } from "./calendar.js";

const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];

export function formatNumber(value, digitCount = 6) {
  if (Number.isNaN(value)) {
    return "missing";
  }
  return String(Number.isInteger(value) ? value : Number(value.toPrecision(digitCount)));
}

export function formatCoordinate({ attributes }, value) {
  return attributes.calendar ? formatDateTime(value, attributes.calendar) : formatNumber(value);
}

export function formatCount(count) {
  return count.toLocaleString("en-US");
}

export function formatBytes(byteCount) {
  const exponent = Math.floor(Math.log2(Math.max(byteCount, 1)) / 10);
  return `${formatNumber(byteCount / 1024 ** exponent, 3)} ${BYTE_UNITS[exponent]}`;
}

export function formatDuration(seconds) {
  if (seconds < 1) {
    return seconds > 0 && seconds < 0.001 ? "< 1 ms" : `${Math.round(seconds * 1000)} ms`;
  }
  const [divisor, unit] = seconds < 120 ? [1, "s"] : seconds < 7200 ? [60, "min"] : [3600, "h"];
  return `${formatNumber(seconds / divisor, 3)} ${unit}`;
}

export function formatShape(dimensions) {
  return dimensions.map(({ name, size }) => `${formatCount(size)} ${name}`).join(" × ") || "scalar";
}

export function formatNameWithUnits({ name, attributes }) {
  return attributes.units && name !== "time" ? `${name} (${attributes.units})` : name;
}
