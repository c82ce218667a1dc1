add_nearcut_module(filters nearcut_stream)
# These options allow loops with sqrt, floor or a condition to be vectorized. They change no value.
target_compile_options(nearcut_filters PRIVATE -fopenmp-simd -fno-math-errno -fno-trapping-math)
