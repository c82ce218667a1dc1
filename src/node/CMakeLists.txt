add_nearcut_module(node nearcut_schedule nearcut_catalog nearcut_formats)
add_protobuf_sources(node query/query.proto)
link_pkg_config_packages(node tomlplusplus prometheus-cpp-core)
set_source_files_properties(status_service.cc PROPERTIES COMPILE_DEFINITIONS
                            NEARCUT_VERSION="${PROJECT_VERSION}")
add_protobuf_sources(node data/data_messages.proto)
embed_files(node ${CMAKE_CURRENT_SOURCE_DIR}/web node/web/static_files.h)
