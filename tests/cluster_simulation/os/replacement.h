#pragma once

#include <cerrno>

/// Defines the symbol `name` in the executable. The dynamic linker prefers it to the definition in
/// a shared library, also for calls from other libraries such as libstdc++ and libcurl.
#define REPLACE_FUNCTION(ReturnType, name, ...)                 \
  extern "C" ReturnType replace_##name(__VA_ARGS__) asm(#name); \
  ReturnType replace_##name(__VA_ARGS__)

namespace nearcut::cluster_simulation {

/// Sets errno and returns -1.
inline int fail_call(int error_number) {
  errno = error_number;
  return -1;
}

}  // namespace nearcut::cluster_simulation
