add_nearcut_module(cli nearcut_client nearcut_node)
link_pkg_config_packages(cli CLI11 libcrypto)
set_source_files_properties(command.cc PROPERTIES COMPILE_DEFINITIONS
                            NEARCUT_VERSION="${PROJECT_VERSION}")
add_executable(nearcut main.cc)
target_link_libraries(nearcut PRIVATE nearcut_cli)
add_dependencies(nearcut nearcut-filter-host)
