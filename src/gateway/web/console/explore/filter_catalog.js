// Generated from src/filters/descriptors.toml by harness/filter_descriptors.py; do not edit.
//
// The form fields of each built-in filter. A parameter has a `type` of parameter_values.js, and may
// have `choices`. `initial` fills the field and `hint` is its placeholder. `isAdvanced` hides it at
// first. `isVariadic` and `pythonName` describe its argument in the filter's Python method.

export const BUILTIN_FILTERS = {
  mask: {
    keep: { type: "text", hint: "quality_level >= 4", isWide: true },
  },
  regrid: {
    resolution: { type: "number", initial: "1" },
    method: { type: "text", choices: ["conservative", "bilinear", "nearest"] },
    grid: { type: "text", hint: "DATASET", isAdvanced: true },
    crop: { type: "json", choices: ["true", "false"], isAdvanced: true },
    min_valid_fraction: { type: "number", isAdvanced: true },
    period: { type: "text", isAdvanced: true, choices: ["hour", "day", "month", "season", "year", "all"] },
    count: { type: "json", choices: ["true", "false"], isAdvanced: true },
  },
  reduce_time: {
    statistics: { type: "names", hint: "mean, std, max", initial: "mean", isVariadic: true },
    resample: { type: "text", choices: ["day", "month", "season", "year", "8 days"] },
    group_by: { type: "text", isAdvanced: true, choices: ["calendar_day", "month", "season", "none"] },
    weights: { type: "text", isAdvanced: true, choices: ["equal", "duration"] },
    min_count: { type: "number", isAdvanced: true },
    min_valid_fraction: { type: "number", isAdvanced: true },
  },
  reduce_space: {
    axes: { type: "names", hint: "lat, lon" },
    statistics: { type: "names", hint: "mean, std, max", initial: "mean", isVariadic: true },
    weights: { type: "text", isAdvanced: true, choices: ["area", "equal"] },
  },
  reduce_regions: {
    geometry: { type: "object", hint: "GeoJSON", isWide: true },
    label: { type: "text", hint: "name" },
    statistics: { type: "names", hint: "mean, std, max", initial: "mean", isVariadic: true },
    weights: { type: "text", isAdvanced: true, choices: ["area", "equal"] },
    long_edges: { type: "text", isAdvanced: true, choices: ["wrap", "straight"] },
  },
  reduce_levels: {
    statistics: { type: "names", hint: "integral, mean", initial: "mean", isVariadic: true },
    range: { type: "numbers", hint: "0, 700" },
  },
  find_level: {
    variable: { type: "text" },
    threshold: { type: "number" },
    reference_level: { type: "number", hint: "10" },
  },
  anomaly: {
    group_by: { type: "text", choices: ["calendar_day", "month", "season", "none"] },
    baseline: { type: "names", hint: "1991, 2020" },
    variables: { type: "names", hint: "a, b, …", isAdvanced: true },
  },
  rolling_mean: {
    window: { type: "number", initial: "5" },
    center: { type: "json", choices: ["true", "false"] },
    min_count: { type: "number", isAdvanced: true },
  },
  rolling_sum: {
    window: { type: "number", initial: "5" },
    center: { type: "json", choices: ["true", "false"] },
    min_count: { type: "number", isAdvanced: true },
  },
  marine_heatwave: {
    variable: { type: "text", isAdvanced: true },
    outputs: { type: "names", hint: "flag, intensity" },
    percentile: { type: "number" },
    window_days: { type: "number", isAdvanced: true },
    smoothing_days: { type: "number", isAdvanced: true },
    min_duration_days: { type: "number", isAdvanced: true },
    max_gap_days: { type: "number", isAdvanced: true },
    max_missing_days: { type: "number", isAdvanced: true },
    threshold: { type: "text", isAdvanced: true },
    climatology: { type: "text", isAdvanced: true },
    baseline: { type: "names", hint: "1991, 2020" },
  },
  derive: {
    variable: { type: "text" },
    units: { type: "text" },
    expression: { type: "text", hint: "hypot(u, v)", isWide: true },
    long_name: { type: "text", isAdvanced: true },
    output: { type: "json", choices: ["true", "false"], isAdvanced: true },
  },
  convert_units: {
    units: { type: "text", hint: "degC" },
    difference: { type: "json", choices: ["true", "false"] },
    variables: { type: "names", hint: "a, b, …", isAdvanced: true },
    from: { type: "text", isAdvanced: true, pythonName: "from_units" },
  },
  gradient: {
    variables: { type: "names", hint: "a, b, …", isVariadic: true },
    outputs: { type: "text", choices: ["gradient", "components", "input", "both"] },
  },
  stride: {
    time: { type: "number" },
    level: { type: "number" },
    lat: { type: "number" },
    lon: { type: "number" },
  },
  levels: {
    values: { type: "numbers", hint: "1, 2, …" },
    method: { type: "text", choices: ["exact", "nearest"] },
  },
  select_steps: {
    indices: { type: "numbers", hint: "1, 2, …" },
  },
  histogram: {
    bins: { type: "number", initial: "20" },
    range: { type: "numbers", hint: "270, 310" },
    edges: { type: "numbers", hint: "1, 2, …", isAdvanced: true, pythonName: "bins" },
    weights: { type: "text", isAdvanced: true, choices: ["equal", "area"] },
    per_time_step: { type: "json", choices: ["true", "false"], isAdvanced: true },
    variables: { type: "names", hint: "a, b, …", isAdvanced: true },
  },
  polygon: {
    geometry: { type: "object", hint: "GeoJSON", isWide: true },
    long_edges: { type: "text", isAdvanced: true, choices: ["wrap", "straight"] },
  },
  point: {
    lat: { type: "number" },
    lon: { type: "number" },
  },
  points: {
    lat: { type: "numbers", hint: "1, 2, …" },
    lon: { type: "numbers", hint: "1, 2, …" },
    level: { type: "numbers", hint: "1, 2, …", isAdvanced: true },
    method: { type: "text", choices: ["nearest", "linear"] },
    window: { type: "number" },
    statistics: { type: "names", hint: "median, std, count" },
    allow_empty: { type: "json", choices: ["true", "false"], isAdvanced: true },
  },
  track: {
    time: { type: "names", hint: "2020-01-01T06:00, …", isWide: true },
    tolerance_hours: { type: "number", isAdvanced: true },
    max_distance_km: { type: "number", isAdvanced: true },
    lat: { type: "numbers", hint: "1, 2, …" },
    lon: { type: "numbers", hint: "1, 2, …" },
    level: { type: "numbers", hint: "1, 2, …", isAdvanced: true },
    method: { type: "text", choices: ["nearest", "linear"] },
    window: { type: "number" },
    statistics: { type: "names", hint: "median, std, count" },
    allow_empty: { type: "json", choices: ["true", "false"], isAdvanced: true },
  },
  difference: {
    other: { type: "text", hint: "DATASET:VARIABLE" },
    variable: { type: "text" },
  },
  correlation: {
    other: { type: "text", hint: "DATASET:VARIABLE" },
    variable: { type: "text" },
    lags: { type: "numbers", hint: "0, 30, 90" },
    resample: { type: "text", choices: ["day", "month", "season", "year", "8 days"] },
    group_by: { type: "text", isAdvanced: true, choices: ["calendar_day", "month", "season", "none"] },
    weights: { type: "text", isAdvanced: true, choices: ["equal", "duration"] },
    min_count: { type: "number", isAdvanced: true },
    min_valid_fraction: { type: "number", isAdvanced: true },
  },
  regression: {
    other: { type: "text", hint: "DATASET:VARIABLE" },
    variable: { type: "text" },
    lags: { type: "numbers", hint: "0, 30, 90" },
    resample: { type: "text", choices: ["day", "month", "season", "year", "8 days"] },
    group_by: { type: "text", isAdvanced: true, choices: ["calendar_day", "month", "season", "none"] },
    weights: { type: "text", isAdvanced: true, choices: ["equal", "duration"] },
    min_count: { type: "number", isAdvanced: true },
    min_valid_fraction: { type: "number", isAdvanced: true },
  },
};
