add_nearcut_module(storage nearcut_disk nearcut_stream)
target_compile_options(nearcut_storage PRIVATE -fopenmp-simd)
# Tests check the codec against the reference implementation of Blosc.
pkg_check_modules(blosc REQUIRED QUIET IMPORTED_TARGET blosc)
target_link_libraries(storage_test PRIVATE PkgConfig::blosc)
# At -O2, GCC 12 leaves the encoder's reductions scalar.
set_source_files_properties(codec/strip_encoder.cc codec/strip_decoder.cc codec/strip_selection.cc
                            PROPERTIES COMPILE_OPTIONS -O3)
