add_nearcut_module(filters nearcut_stream)
# These options allow loops with sqrt, floor or a condition to be vectorized. They change no value.
target_compile_options(nearcut_filters PRIVATE -fopenmp-simd -fno-math-errno -fno-trapping-math)

# The process in which a registered filter runs. It preloads the libraries that filters may use. A
# sanitizer's runtime cannot run within its limits.
pkg_check_modules(seccomp REQUIRED QUIET IMPORTED_TARGET libseccomp)
add_executable(nearcut-filter-host sandbox/host_main.cc sandbox/block_calls.cc
               sandbox/exported_math.cc common/column_kernels.cc common/deterministic_math.cc)
target_include_directories(nearcut-filter-host PRIVATE ${PROJECT_SOURCE_DIR}/src
                           ${PROJECT_SOURCE_DIR}/include)
target_compile_options(nearcut-filter-host PRIVATE -fno-sanitize=all -fopenmp-simd
                       -ffunction-sections)
target_link_options(nearcut-filter-host PRIVATE -fno-sanitize=all
                    LINKER:--no-as-needed,--gc-sections,-z,now,--export-dynamic-symbol=nearcut_*)
target_link_libraries(nearcut-filter-host PRIVATE PkgConfig::seccomp nlohmann_json::nlohmann_json)
