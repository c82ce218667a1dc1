add_nearcut_module(filters nearcut_stream)
link_pkg_config_packages(filters libhwy)
# On x86, kernels are compiled for AVX-512, AVX2 and scalar code.
target_compile_definitions(nearcut_filters PRIVATE "HWY_DISABLED_TARGETS=(HWY_SSSE3|HWY_SSE4)")
# These options allow loops with sqrt, floor or a condition to be vectorized. They change no value.
target_compile_options(nearcut_filters PRIVATE -fno-math-errno -fno-trapping-math)
