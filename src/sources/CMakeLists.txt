add_nearcut_module(sources nearcut_filters nearcut_storage)
link_pkg_config_packages(sources blosc libdeflate liblz4 libzstd)
# At -O2, GCC does not vectorize the loop that undoes the byte shuffle.
set_source_files_properties(array/source_chunk.cc PROPERTIES COMPILE_OPTIONS -O3)

# The shared HDF5 library and libnetcdf load libcurl and its dependencies. The first is therefore
# linked statically, and the second loaded on demand (journal/design/command-start.md).
pkg_check_modules(hdf5 REQUIRED QUIET hdf5)
target_include_directories(nearcut_sources SYSTEM PUBLIC ${hdf5_INCLUDE_DIRS})
foreach(name libhdf5_hl.a libhdf5.a sz z)
  find_library(${name}_LIBRARY ${name} HINTS ${hdf5_LIBRARY_DIRS} REQUIRED)
  target_link_libraries(nearcut_sources PUBLIC ${${name}_LIBRARY})
endforeach()
define_library_soname(netcdf_library.cc netcdf)
define_library_soname(native/projection.cc proj)
