add_nearcut_module(node nearcut_gateway)
set_source_files_properties(status_service.cc PROPERTIES COMPILE_DEFINITIONS
                            NEARCUT_VERSION="${PROJECT_VERSION}")
