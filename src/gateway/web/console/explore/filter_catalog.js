// The form fields of each built-in filter. The server validates the values.
//
// A parameter has a `type` of parameter_values.js or `choices`. `initial` fills the field and
// `hint` is its placeholder. `isAdvanced` hides it at first. `isVariadic` marks the positional
// arguments of the filter's Python method.

const defineNumber = (options) => ({ type: "number", ...options });
const defineText = (options) => ({ type: "text", ...options });
const defineNumbers = (options) => ({ type: "numbers", hint: "1, 2, …", ...options });
const defineNames = (options) => ({ type: "names", hint: "a, b, …", ...options });
const defineChoice = (choices, options) => ({ type: "text", choices, ...options });
const defineFlag = (options) => ({ type: "json", choices: ["true", "false"], ...options });

const ADVANCED = { isAdvanced: true };
const VARIABLES = defineNames(ADVANCED);
const STATISTICS = defineNames({ initial: "mean", hint: "mean, std, max", isVariadic: true });
const BASELINE = defineNames({ hint: "1991, 2020" });
const OTHER = defineText({ hint: "DATASET:VARIABLE" });
const GROUPS = ["calendar_day", "month", "season"];
const TIME_GROUPING = {
  resample: defineChoice(["day", "month", "season", "year"]),
  group_by: defineChoice(GROUPS, ADVANCED),
  weights: defineChoice(["equal", "duration"], ADVANCED),
  min_count: defineNumber(ADVANCED),
  min_valid_fraction: defineNumber(ADVANCED),
};

export const COMMON_PARAMETERS = {
  placement: defineChoice(["storage", "compute"], ADVANCED),
  copies: defineNumber(ADVANCED),
};

export const REGISTERED_FILTER_PARAMETERS = {
  name: defineText(),
  version: defineNumber(),
  parameters: { type: "object", hint: '{"threshold": 2}', isWide: true },
};

export const BUILTIN_FILTERS = {
  mask: { keep: defineText({ hint: "quality_level >= 4", isWide: true }) },
  regrid: {
    resolution: defineNumber({ initial: "1" }),
    method: defineChoice(["conservative", "bilinear", "nearest"]),
    grid: defineText({ hint: "DATASET", ...ADVANCED }),
    crop: defineFlag(ADVANCED),
    min_valid_fraction: defineNumber(ADVANCED),
  },
  reduce_time: { statistics: STATISTICS, ...TIME_GROUPING },
  reduce_space: {
    statistics: STATISTICS,
    axes: defineNames({ hint: "lat, lon" }),
    weights: defineChoice(["area", "equal"], ADVANCED),
  },
  anomaly: {
    group_by: defineChoice([...GROUPS, "none"]),
    baseline: BASELINE,
    variables: VARIABLES,
  },
  rolling_mean: {
    window: defineNumber({ initial: "5" }),
    center: defineFlag(),
    min_count: defineNumber(ADVANCED),
  },
  marine_heatwave: {
    baseline: BASELINE,
    percentile: defineNumber(),
    variable: defineText(ADVANCED),
    window_days: defineNumber(ADVANCED),
    smoothing_days: defineNumber(ADVANCED),
    min_duration_days: defineNumber(ADVANCED),
    max_gap_days: defineNumber(ADVANCED),
    max_missing_days: defineNumber(ADVANCED),
  },
  derive: {
    variable: defineText(),
    units: defineText(),
    expression: defineText({ hint: "hypot(u, v)", isWide: true }),
    long_name: defineText(ADVANCED),
    output: defineFlag(ADVANCED),
  },
  convert_units: {
    units: defineText({ hint: "degC" }),
    difference: defineFlag(),
    variables: VARIABLES,
  },
  gradient: {
    variables: defineNames({ isVariadic: true }),
    outputs: defineChoice(["gradient", "input", "both"]),
  },
  stride: { time: defineNumber(), level: defineNumber(), lat: defineNumber(), lon: defineNumber() },
  levels: { values: defineNumbers(), method: defineChoice(["exact", "nearest"]) },
  histogram: {
    bins: defineNumber({ initial: "20" }),
    range: defineNumbers({ hint: "270, 310" }),
    weights: defineChoice(["equal", "area"], ADVANCED),
    per_time_step: defineFlag(ADVANCED),
    variables: VARIABLES,
  },
  polygon: {
    geometry: { type: "object", hint: "GeoJSON", isWide: true },
    long_edges: defineChoice(["wrap", "straight"], ADVANCED),
  },
  point: { lat: defineNumber(), lon: defineNumber() },
  points: { lat: defineNumbers(), lon: defineNumbers() },
  track: {
    time: defineNames({ hint: "2020-01-01T06:00, …", isWide: true }),
    lat: defineNumbers(),
    lon: defineNumbers(),
    tolerance_hours: defineNumber(ADVANCED),
  },
  difference: { other: OTHER, variable: defineText() },
  correlation: { other: OTHER, variable: defineText(ADVANCED), ...TIME_GROUPING },
};
