add_nearcut_module(gateway nearcut_job nearcut_ingest nearcut_output)
link_pkg_config_packages(gateway blosc)
embed_files(gateway ${CMAKE_CURRENT_SOURCE_DIR}/web gateway/web/static_files.h)
