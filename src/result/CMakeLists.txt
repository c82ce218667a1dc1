add_nearcut_module(result nearcut_stream)
link_pkg_config_packages(result libdeflate libzstd)
set_source_files_properties(value_prediction.cc PROPERTIES COMPILE_OPTIONS "-O3;-fopenmp-simd")
