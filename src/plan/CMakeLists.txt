add_nearcut_module(plan nearcut_filters nearcut_scan)
target_sources(plan_test PRIVATE ../filters/testing/test_chain_test.cc)
