/* The C ABI of registered filters. See docs/reference/writing-filters.md. */
#pragma once

/* NOLINTBEGIN: this header is C. */
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* Nodes also load filters of version 1, whose structures lack the members marked "since 2". */
#define NEARCUT_FILTER_ABI_VERSION 2

/* The values of nearcut_filter.along. */
#define NEARCUT_ALONG_NONE 0
#define NEARCUT_ALONG_TIME 1
#define NEARCUT_ALONG_LEVEL 2

/* The bits of nearcut_filter.used_coordinates. */
#define NEARCUT_USES_TIME 1
#define NEARCUT_USES_LEVEL 2
#define NEARCUT_USES_LAT 4
#define NEARCUT_USES_LON 8

/* A rectangle of cells of one time step and level. Cell (row, column) of plane i is
 * inputs[i][row * input_stride + column], and likewise for outputs. NaN marks a missing cell.
 * Planes do not overlap, and all pointers are valid only during the call.
 *
 * For a filter along an axis, each row is instead the whole series or column of one cell, which
 * lies at latitudes[row] and longitudes[row]. A row of an output has one value, or column_count
 * values if the filter keeps the axis. */
typedef struct nearcut_block {
  int64_t row_count;
  int64_t column_count;
  const double* const* inputs;
  int64_t input_stride;
  double* const* outputs;
  int64_t output_stride;
  /* In the order of nearcut_filter.parameters. */
  const double* parameters;

  /* The coordinates are set only for `process`. There, the indices of inputs, latitudes and
   * longitudes extend `halo` cells past each edge, and values outside the query's box are NaN. */
  const double* latitudes;
  const double* longitudes;
  /* Seconds since 1970 in the dataset's calendar. */
  double time;
  double level;
  /* Since 2. For a filter along an axis, the time or level of each of the column_count values. */
  const double* coordinates;
} nearcut_block;

/* Returns NULL, or a message that fails the query. */
typedef const char* (*nearcut_function)(const nearcut_block* block);

typedef struct nearcut_parameter {
  const char* name;
  /* NaN makes the parameter required. */
  double default_value;
} nearcut_parameter;

typedef struct nearcut_output {
  /* The variable is named <first input>_<suffix>, unless omits_input_prefix is set. */
  const char* suffix;
  /* Its long_name is "<title> of <first input>". */
  const char* title;
  /* "{input}" stands for the units of the first input. */
  const char* units;
} nearcut_output;

typedef struct nearcut_filter {
  /* NEARCUT_FILTER_ABI_VERSION. */
  uint32_t abi_version;
  const char* name;
  const char* description;
  uint32_t input_count;
  /* The number of neighbouring cells that `process` reads in each horizontal direction. */
  uint32_t halo;
  /* The limit on heap, stack and static data. Planes do not count. */
  uint64_t memory_bytes;
  const nearcut_parameter* parameters;
  uint32_t parameter_count;
  const nearcut_output* outputs;
  uint32_t output_count;
  /* 0 for a streaming filter. A filter that reduces over time has this many state planes, which
   * start as zeros. */
  uint32_t state_count;

  /* A streaming filter writes every cell of `outputs`. A reducer receives consecutive time steps in
   * order, and updates its state, which is in `outputs`. */
  nearcut_function process;
  /* Reducers only: adds the state in `inputs` to that of the preceding steps in `outputs`. */
  nearcut_function merge;
  /* Reducers only: writes every cell of `outputs` from the state in `inputs`. */
  nearcut_function finalize;

  /* Since 2. A filter along an axis has neither a halo nor a state. */
  uint32_t along;
  /* Since 2. Nonzero if the outputs of a filter along an axis have that axis too. */
  uint32_t keeps_axis;
  /* Since 2. Nonzero if the suffix of each output is its whole name. */
  uint32_t omits_input_prefix;
  /* Since 2. A query is refused unless these are axes of the filter's input. */
  uint32_t used_coordinates;
  /* Since 2. NULL, or the input_count variables that are read if the query names none. */
  const char* const* input_names;
} nearcut_filter;

/* The entry point that a filter's shared library defines. */
__attribute__((visibility("default"))) const nearcut_filter* nearcut_get_filter(void);

/* Since 2. Unlike the functions of <math.h>, these give the same bits on every node. */
double nearcut_sin(double x);
double nearcut_cos(double x);
double nearcut_tan(double x);
double nearcut_asin(double x);
double nearcut_acos(double x);
double nearcut_atan(double x);
double nearcut_sinh(double x);
double nearcut_cosh(double x);
double nearcut_tanh(double x);
double nearcut_asinh(double x);
double nearcut_acosh(double x);
double nearcut_atanh(double x);
double nearcut_exp(double x);
double nearcut_exp2(double x);
double nearcut_expm1(double x);
double nearcut_log(double x);
double nearcut_log2(double x);
double nearcut_log10(double x);
double nearcut_log1p(double x);
double nearcut_cbrt(double x);
double nearcut_atan2(double y, double x);
double nearcut_hypot(double x, double y);
double nearcut_pow(double x, double y);

#ifdef __cplusplus
}
#endif
/* NOLINTEND */
