// Chooses round values, or the starts of months and years, as the ticks of a scale.

import { SECONDS_PER_DAY, convertToDate, formatDate } from "../calendar.js";
import { formatCoordinate } from "../format.js";

const SECONDS_PER_MONTH = 30 * SECONDS_PER_DAY;
const MIN_MONTH_DAYS = 28;
const MONTH_STEPS = [1, 2, 3, 6, 12, 24, 60, 120, 240, 600, 1200, 2400, 6000];

function chooseTickStep(minStep, variable) {
  const isAngle = ["lat", "lon"].includes(variable.name) && minStep > 10;
  const timeUnit = minStep > SECONDS_PER_DAY / 2 ? SECONDS_PER_DAY : 3600;
  const unit = variable.attributes.calendar ? timeUnit : 1;
  const base = unit * 10 ** Math.floor(Math.log10(minStep / unit));
  const factors = isAngle || unit === 3600 ? [1, 3, 6, 12] : [1, 2, 5, 10];
  return base * (factors.find((factor) => base * factor >= minStep) ?? factors.at(-1));
}

function listMonthTicks({ variable, min, max, getPosition }, monthStep) {
  const { calendar } = variable.attributes;
  const ticks = [];
  for (let dayIndex = Math.ceil(min / SECONDS_PER_DAY); dayIndex * SECONDS_PER_DAY <= max; ) {
    const [year, month, day] = convertToDate(dayIndex, calendar);
    if (day === 1 && (12 * year + month - 1) % monthStep === 0) {
      const value = dayIndex * SECONDS_PER_DAY;
      const label = monthStep < 12 ? formatDate(value, calendar).slice(0, -3) : String(year);
      ticks.push({ position: getPosition(value), label });
    }
    dayIndex += Math.max(MIN_MONTH_DAYS + 1 - day, 1);
  }
  return ticks;
}

/** Returns each tick's `position` and `label`. Ticks are about `minSpacing` pixels or more apart. */
export function listTicks(scale, minSpacing) {
  const { variable, min, max, length, getPosition } = scale;
  const { calendar } = variable.attributes;
  const minStep = (max - min) / Math.max(length / minSpacing, 2);
  const monthStep = MONTH_STEPS.find((count) => count * SECONDS_PER_MONTH >= minStep);
  if (calendar && monthStep && minStep > SECONDS_PER_MONTH / 2) {
    return listMonthTicks(scale, monthStep);
  }
  const step = chooseTickStep(minStep, variable);
  const firstIndex = Math.ceil(min / step);
  return Array.from({ length: Math.floor(max / step) - firstIndex + 1 }, (_, index) => {
    const value = (firstIndex + index) * step;
    const isDate = calendar && step >= SECONDS_PER_DAY;
    const label = isDate ? formatDate(value, calendar) : formatCoordinate(variable, value);
    return { position: getPosition(value), label };
  });
}
