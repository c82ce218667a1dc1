add_nearcut_module(formats nearcut_storage)
link_pkg_config_packages(formats netcdf hdf5 blosc libdeflate liblz4 libzstd)
# At -O2, GCC does not vectorize the loop that undoes the byte shuffle.
set_source_files_properties(array/source_chunk.cc PROPERTIES COMPILE_OPTIONS -O3)
