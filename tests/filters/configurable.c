/* Copies its input. Tests change it by defining these macros. */
#include <fcntl.h>
#include <math.h>
#include <nearcut/filter.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#ifndef ON_LOAD
#define ON_LOAD
#endif
#ifndef ON_BLOCK
#define ON_BLOCK
#endif
#ifndef VALUE
#define VALUE block->inputs[0][cell]
#endif

extern char** environ;

static const char* copy_block(const nearcut_block* block) {
  for (int64_t row = 0; row < block->row_count; ++row) {
    for (int64_t x = 0; x < block->column_count; ++x) {
      const int64_t cell = row * block->input_stride + x;
      block->outputs[0][row * block->output_stride + x] = VALUE;
    }
  }
  return NULL;
}

static const char* run_statements(const nearcut_block* block) {
  ON_BLOCK;
  return copy_block(block);
}

static const nearcut_output output = {"copy", "copy", "{input}"};
static nearcut_filter filter = {.abi_version = NEARCUT_FILTER_ABI_VERSION,
                                .name = NAME,
                                .input_count = 1,
                                .outputs = &output,
                                .output_count = 1,
                                .process = run_statements};

__attribute__((constructor)) static void configure_filter(void) { ON_LOAD; }

const nearcut_filter* nearcut_get_filter(void) { return &filter; }
