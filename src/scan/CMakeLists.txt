add_nearcut_module(scan nearcut_filters nearcut_storage)
target_compile_options(nearcut_scan PRIVATE -fopenmp-simd)
