add_nearcut_module(formats nearcut_storage)
link_pkg_config_packages(formats netcdf hdf5 blosc libdeflate liblz4 libzstd)
# At -O2, GCC does not vectorize the loop that undoes the byte shuffle.
set_source_files_properties(array/source_chunk.cc PROPERTIES COMPILE_OPTIONS -O3)
set_source_files_properties(result/value_prediction.cc PROPERTIES COMPILE_OPTIONS
                                                                  "-O3;-fopenmp-simd")

find_library(HDF5_HL_LIBRARY hdf5_hl HINTS ${formats_packages_LIBRARY_DIRS} REQUIRED)
target_link_libraries(nearcut_formats PRIVATE ${HDF5_HL_LIBRARY})

find_file(PLOT_FONT_PATH DejaVuSans.ttf PATHS /usr/share/fonts/truetype/dejavu REQUIRED)
set_source_files_properties(plot/canvas.cc PROPERTIES COMPILE_DEFINITIONS
                                                      NEARCUT_PLOT_FONT_PATH="${PLOT_FONT_PATH}")
