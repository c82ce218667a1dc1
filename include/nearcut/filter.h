/* The C ABI of registered filters. See docs/reference/writing-filters.md. */
#pragma once

/* NOLINTBEGIN: this header is C. */
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define NEARCUT_FILTER_ABI_VERSION 1

/* A rectangle of cells of one time step and level. Cell (row, column) of plane i is
 * inputs[i][row * input_stride + column], and likewise for outputs. NaN marks a missing cell.
 * Planes do not overlap, and all pointers are valid only during the call. */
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
} nearcut_block;

/* Returns NULL, or a message that fails the query. */
typedef const char* (*nearcut_function)(const nearcut_block* block);

typedef struct nearcut_parameter {
  const char* name;
  /* NaN makes the parameter required. */
  double default_value;
} nearcut_parameter;

typedef struct nearcut_output {
  /* The variable is named <first input>_<suffix>. */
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
} nearcut_filter;

/* The entry point that a filter's shared library defines. */
__attribute__((visibility("default"))) const nearcut_filter* nearcut_get_filter(void);

#ifdef __cplusplus
}
#endif
/* NOLINTEND */
