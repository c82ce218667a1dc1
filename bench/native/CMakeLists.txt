# Single-process benchmarks of one stage. They are built on request.
add_executable(filter_kernels_benchmark EXCLUDE_FROM_ALL filter_kernels.cc)
target_link_libraries(filter_kernels_benchmark PRIVATE nearcut_plan)

add_executable(storage_benchmark EXCLUDE_FROM_ALL storage.cc)
target_link_libraries(storage_benchmark PRIVATE nearcut_scan)

add_executable(stream_benchmark EXCLUDE_FROM_ALL stream.cc)
target_link_libraries(stream_benchmark PRIVATE nearcut_client)

add_executable(catalog_benchmark EXCLUDE_FROM_ALL catalog.cc)
target_link_libraries(catalog_benchmark PRIVATE nearcut_node)

add_executable(planning_benchmark EXCLUDE_FROM_ALL planning.cc)
target_link_libraries(planning_benchmark PRIVATE nearcut_plan)

find_package(Boost 1.81 REQUIRED)
add_executable(open_loop_benchmark EXCLUDE_FROM_ALL open_loop.cc)
target_link_libraries(open_loop_benchmark PRIVATE nearcut_result Boost::headers)
