add_custom_target(unit_tests)
add_custom_target(fuzzers)

# Defines the library nearcut_<name> from the sources below the current directory, linked to the
# remaining arguments, and the executable <name>_test from its *_test.cc files. Files named
# *main.cc and *_fuzzer.cc are entry points of other executables.
function(add_nearcut_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  set(test_sources ${sources})
  list(FILTER test_sources INCLUDE REGEX "_test\\.cc$")
  list(FILTER sources EXCLUDE REGEX "(_test|_fuzzer|main)\\.cc$")

  add_library(nearcut_${name} STATIC ${sources} ${PROJECT_SOURCE_DIR}/src/base/result.h)
  set_target_properties(nearcut_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(nearcut_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src
                             ${PROJECT_SOURCE_DIR}/include)
  target_include_directories(nearcut_${name} SYSTEM PUBLIC ${PROJECT_BINARY_DIR}/src)
  target_link_libraries(nearcut_${name} PUBLIC ${ARGN})

  # Fuzzers link only with the preset `fuzz`.
  file(GLOB_RECURSE fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cc)
  foreach(source ${fuzzer_sources})
    cmake_path(GET source STEM fuzzer)
    add_executable(${fuzzer} EXCLUDE_FROM_ALL ${source})
    target_link_libraries(${fuzzer} PRIVATE nearcut_${name} -fsanitize=fuzzer)
    add_dependencies(fuzzers ${fuzzer})
  endforeach()

  if(test_sources)
    add_executable(${name}_test EXCLUDE_FROM_ALL ${test_sources})
    target_link_libraries(${name}_test PRIVATE nearcut_${name} GTest::gmock GTest::gtest_main)
    # GoogleTest shards run in parallel, since one program takes minutes under a sanitizer.
    foreach(shard_index RANGE 3)
      add_test(NAME ${name}_test.${shard_index} COMMAND ${name}_test
               WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
      set_tests_properties(${name}_test.${shard_index} PROPERTIES
                           ENVIRONMENT "GTEST_TOTAL_SHARDS=4;GTEST_SHARD_INDEX=${shard_index}")
    endforeach()
    add_dependencies(unit_tests ${name}_test)
  endif()
endfunction()

# Links pkg-config packages privately to nearcut_<name>.
function(link_pkg_config_packages name)
  pkg_check_modules(${name}_packages REQUIRED QUIET IMPORTED_TARGET GLOBAL ${ARGN})
  target_link_libraries(nearcut_${name} PRIVATE PkgConfig::${name}_packages)
endfunction()

# Defines NEARCUT_<LIBRARY>_SONAME for `source`, which passes it to SharedLibrary::load().
function(define_library_soname source library)
  string(TOUPPER ${library} name)
  find_library(${name}_LIBRARY ${library} REQUIRED)
  file(REAL_PATH ${${name}_LIBRARY} path)
  string(REGEX MATCH "lib${library}\\.so\\.[0-9]+" soname ${path})
  set_source_files_properties(${source} PROPERTIES COMPILE_DEFINITIONS
                                                   NEARCUT_${name}_SONAME="${soname}")
endfunction()

# Compiles .proto files, given relative to the current directory, into nearcut_<name>. They need
# `option optimize_for = LITE_RUNTIME;`. Imports and includes start at src/: "replica/x.pb.h".
function(add_protobuf_sources name)
  foreach(proto ${ARGN})
    string(REGEX REPLACE "\\.proto$" ".pb" stem ${CMAKE_CURRENT_BINARY_DIR}/${proto})
    add_custom_command(
      OUTPUT ${stem}.cc ${stem}.h
      COMMAND protobuf::protoc --proto_path=${PROJECT_SOURCE_DIR}/src
              --cpp_out=${PROJECT_BINARY_DIR}/src ${CMAKE_CURRENT_SOURCE_DIR}/${proto}
      DEPENDS ${proto})
    target_sources(nearcut_${name} PRIVATE ${stem}.cc ${stem}.h)
  endforeach()
  target_link_libraries(nearcut_${name} PUBLIC protobuf::libprotobuf-lite)
endfunction()
