add_nearcut_module(formats nearcut_filters nearcut_storage)
link_pkg_config_packages(formats blosc libdeflate liblz4 libpng libzstd)
# At -O2, GCC does not vectorize the loop that undoes the byte shuffle.
set_source_files_properties(array/source_chunk.cc PROPERTIES COMPILE_OPTIONS -O3)
set_source_files_properties(result/value_prediction.cc PROPERTIES COMPILE_OPTIONS
                                                                  "-O3;-fopenmp-simd")

# The shared HDF5 library and libnetcdf load libcurl and its dependencies. The first is therefore
# linked statically, and the second loaded on demand (journal/command-start.md).
pkg_check_modules(hdf5 REQUIRED QUIET hdf5)
target_include_directories(nearcut_formats SYSTEM PRIVATE ${hdf5_INCLUDE_DIRS})
foreach(name libhdf5_hl.a libhdf5.a sz z)
  find_library(${name}_LIBRARY ${name} HINTS ${hdf5_LIBRARY_DIRS} REQUIRED)
  target_link_libraries(nearcut_formats PRIVATE ${${name}_LIBRARY})
endforeach()
find_library(NETCDF_LIBRARY netcdf REQUIRED)
file(REAL_PATH ${NETCDF_LIBRARY} netcdf_path)
string(REGEX MATCH "libnetcdf\\.so\\.[0-9]+" netcdf_soname ${netcdf_path})
set_source_files_properties(netcdf_library.cc PROPERTIES COMPILE_DEFINITIONS
                                                         NEARCUT_NETCDF_SONAME="${netcdf_soname}")

find_file(PLOT_FONT_PATH DejaVuSans.ttf PATHS /usr/share/fonts/truetype/dejavu REQUIRED)
set_source_files_properties(plot/canvas.cc PROPERTIES COMPILE_DEFINITIONS
                                                      NEARCUT_PLOT_FONT_PATH="${PLOT_FONT_PATH}")
