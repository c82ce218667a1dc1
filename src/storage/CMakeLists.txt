add_nearcut_module(storage nearcut_disk)
target_compile_options(nearcut_storage PRIVATE -fopenmp-simd)
# Tests check the codec against the reference implementation of Blosc.
pkg_check_modules(blosc REQUIRED QUIET IMPORTED_TARGET blosc)
target_link_libraries(storage_test PRIVATE PkgConfig::blosc)
