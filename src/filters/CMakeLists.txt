add_nearcut_module(filters nearcut_stream)
# Only the headers are used; see common/simd_target.h.
pkg_check_modules(highway REQUIRED QUIET libhwy)
target_include_directories(nearcut_filters SYSTEM PRIVATE ${highway_INCLUDE_DIRS})
# These options allow loops with sqrt, floor or a condition to be vectorized. They change no value.
target_compile_options(nearcut_filters PRIVATE -fopenmp-simd -fno-math-errno -fno-trapping-math)
