#include "base/shared_library.h"

#include <dlfcn.h>

namespace nearcut {

Result<SharedLibrary> SharedLibrary::load(const char* soname, std::string_view description) {
  if (void* handle = dlopen(soname, RTLD_LAZY | RTLD_LOCAL)) {
    return SharedLibrary(handle);
  }
  return make_error(ErrorCode::failed_precondition, "cannot load the {} library: {}", description,
                    dlerror());
}

void* SharedLibrary::find_symbol(const char* name) const { return dlsym(handle_, name); }

}  // namespace nearcut
