// Formats time values: seconds since 1970-01-01 in a CF calendar.

export const SECONDS_PER_DAY = 86400;

const COMMON_YEAR = [31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31];
const LEAP_YEAR = COMMON_YEAR.with(1, 29);
// The month lengths of one cycle of each calendar, from 1970 on.
const MONTH_LENGTHS = {
  noleap: COMMON_YEAR,
  all_leap: LEAP_YEAR,
  "360_day": Array(12).fill(30),
  julian: [COMMON_YEAR, COMMON_YEAR, LEAP_YEAR, COMMON_YEAR].flat(),
};
const FIRST_GREGORIAN_DAY = Date.UTC(1582, 9, 15) / 1000 / SECONDS_PER_DAY;
const JULIAN_EPOCH_OFFSET_DAYS = 13;

/** Returns the year, month and day of the day that is `dayIndex` days after 1970-01-01. */
export function convertToDate(dayIndex, calendar) {
  if (calendar === "standard" && dayIndex < FIRST_GREGORIAN_DAY) {
    return convertToDate(dayIndex - JULIAN_EPOCH_OFFSET_DAYS, "julian");
  }
  const monthLengths = MONTH_LENGTHS[calendar];
  if (!monthLengths) {
    const date = new Date(dayIndex * SECONDS_PER_DAY * 1000);
    return [date.getUTCFullYear(), date.getUTCMonth() + 1, date.getUTCDate()];
  }
  const cycleDays = monthLengths.reduce((sum, length) => sum + length);
  const cycleIndex = Math.floor(dayIndex / cycleDays);
  let day = dayIndex - cycleIndex * cycleDays;
  let month = 0;
  while (day >= monthLengths[month]) {
    day -= monthLengths[month++];
  }
  const year = 1970 + Math.floor((cycleIndex * monthLengths.length + month) / 12);
  return [year, (month % 12) + 1, day + 1];
}

export function formatDate(timeValue, calendar) {
  const fields = convertToDate(Math.floor(timeValue / SECONDS_PER_DAY), calendar);
  return fields.map((field) => String(field).padStart(2, "0")).join("-");
}

export function formatDateTime(timeValue, calendar) {
  const clockTime = new Date((timeValue % SECONDS_PER_DAY) * 1000).toISOString().slice(11, 16);
  return `${formatDate(timeValue, calendar)} ${clockTime}`;
}
