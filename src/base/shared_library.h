#pragma once

#include <string_view>

#include "base/result.h"

namespace nearcut {

/// A library that is loaded when it is first needed, because its dependencies would slow the start
/// of every command (journal/design/command-start.md). It stays loaded.
class SharedLibrary {
 public:
  /// `description` is a name such as "NetCDF". packaging/build_packages.sh lists each `soname`.
  [[nodiscard]] static Result<SharedLibrary> load(const char* soname, std::string_view description);

  [[nodiscard]] void* find_symbol(const char* name) const;

 private:
  explicit SharedLibrary(void* handle) : handle_(handle) {}

  void* handle_;
};

/// Calls `function`, which a header of the SharedLibrary `library` declares.
#define NEARCUT_CALL_LIBRARY(library, function, ...) \
  reinterpret_cast<decltype(&(function))>((library).find_symbol(#function))(__VA_ARGS__)

}  // namespace nearcut
