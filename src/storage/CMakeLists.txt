add_nearcut_module(storage nearcut_stream)
link_pkg_config_packages(storage libhwy)
# Tests check the codec against the reference implementation of Blosc.
pkg_check_modules(blosc REQUIRED QUIET IMPORTED_TARGET blosc)
target_link_libraries(storage_test PRIVATE PkgConfig::blosc)
