add_nearcut_module(simulation nearcut_schedule nearcut_catalog)
target_include_directories(nearcut_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)

add_executable(simulate main.cc)
target_link_libraries(simulate PRIVATE nearcut_simulation)
add_dependencies(unit_tests simulate)
