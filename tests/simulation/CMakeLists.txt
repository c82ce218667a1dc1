add_nearcut_module(simulation nearcut_schedule nearcut_catalog)
target_include_directories(nearcut_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)

add_executable(simulate main.cc)
target_link_libraries(simulate PRIVATE nearcut_simulation)
add_dependencies(unit_tests simulate)

# The simulation has one thread, so ThreadSanitizer would need over 20 CPU minutes to check nothing.
if(CMAKE_CXX_FLAGS_RELEASE MATCHES "-fsanitize=thread")
  get_directory_property(test_names TESTS)
  set_tests_properties(${test_names} PROPERTIES DISABLED TRUE)
endif()
