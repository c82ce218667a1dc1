add_nearcut_module(output nearcut_filters nearcut_result nearcut_sources)
link_pkg_config_packages(output libdeflate libpng)
define_library_soname(tiff_file.cc tiff)

find_file(PLOT_FONT_PATH DejaVuSans.ttf PATHS /usr/share/fonts/truetype/dejavu REQUIRED)
set_source_files_properties(plot/canvas.cc PROPERTIES COMPILE_DEFINITIONS
                                                      NEARCUT_PLOT_FONT_PATH="${PLOT_FONT_PATH}")
