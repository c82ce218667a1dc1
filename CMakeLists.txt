cmake_minimum_required(VERSION 3.25)
project(nearcut VERSION 0.3.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

# Results must be bit-identical on every processor, so the compiler may not fuse a
# multiplication with an addition.
add_compile_options(-ffp-contract=off -Wall -Wextra -Wno-missing-field-initializers)
# On x86, kernels are compiled for AVX-512, AVX2 and scalar code.
add_compile_definitions("HWY_DISABLED_TARGETS=(HWY_SSSE3|HWY_SSE4)")
# Under sanitizers, Highway enables assertions that need its library.
if(CMAKE_CXX_FLAGS_RELEASE MATCHES "-fsanitize")
  link_libraries(hwy)
endif()

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(GTest REQUIRED)
find_package(Protobuf REQUIRED)
enable_testing()
include(cmake/EmbedFiles.cmake)
include(cmake/NearcutModule.cmake)

# A module depends only on the modules before it.
foreach(module base memory grid stream filters disk storage scan sources result output net etcd
               catalog plan schedule service replica ingest executor job gateway node client cli)
  add_subdirectory(src/${module})
endforeach()
add_subdirectory(tests/simulation EXCLUDE_FROM_ALL)
add_subdirectory(tests/cluster_simulation EXCLUDE_FROM_ALL)
add_subdirectory(tests/faults EXCLUDE_FROM_ALL)
add_subdirectory(bench/native)
add_subdirectory(examples/filters)
