add_nearcut_module(filters nearcut_stream)
# Only the headers are used; see common/simd_target.h.
pkg_check_modules(highway REQUIRED QUIET libhwy)
target_include_directories(nearcut_filters SYSTEM PRIVATE ${highway_INCLUDE_DIRS})
# On x86, kernels are compiled for AVX-512, AVX2 and scalar code.
target_compile_definitions(nearcut_filters PRIVATE "HWY_DISABLED_TARGETS=(HWY_SSSE3|HWY_SSE4)")
# These options allow loops with sqrt, floor or a condition to be vectorized. They change no value.
target_compile_options(nearcut_filters PRIVATE -fopenmp-simd -fno-math-errno -fno-trapping-math)
