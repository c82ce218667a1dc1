add_nearcut_module(gateway nearcut_ingest nearcut_worker)
embed_files(gateway ${CMAKE_CURRENT_SOURCE_DIR}/web gateway/web/static_files.h)
