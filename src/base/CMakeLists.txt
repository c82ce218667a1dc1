find_package(fmt REQUIRED GLOBAL)
find_package(nlohmann_json REQUIRED GLOBAL)
find_package(tl-expected REQUIRED GLOBAL)
add_nearcut_module(base fmt::fmt nlohmann_json::nlohmann_json tl::expected Threads::Threads)
link_pkg_config_packages(base spdlog libcrypto libisal)
# Only the headers are used; see simd_target.h.
pkg_check_modules(highway REQUIRED QUIET libhwy)
target_include_directories(nearcut_base SYSTEM INTERFACE ${highway_INCLUDE_DIRS})
