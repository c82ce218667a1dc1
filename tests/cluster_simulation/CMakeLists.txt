# The simulation replaces the same functions of the C library as the sanitizers do.
if(CMAKE_CXX_FLAGS_RELEASE MATCHES "-fsanitize")
  return()
endif()

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
add_executable(simulate_cluster ${sources})
target_include_directories(simulate_cluster PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(simulate_cluster PRIVATE nearcut_client nearcut_node)
# Shared libraries must find the replacements. Binding at the start saves each seed that work.
target_link_options(simulate_cluster PRIVATE LINKER:--export-dynamic LINKER:-z,now)
set_source_files_properties(wrappers.cc PROPERTIES COMPILE_OPTIONS -fno-access-control)
add_dependencies(unit_tests simulate_cluster)

# Redirects the calls of `symbol` from other object files to wrappers.cc.
function(wrap_symbol name symbol)
  set_property(SOURCE wrappers.cc APPEND PROPERTY COMPILE_DEFINITIONS ${name}_SYMBOL="${symbol}")
  target_link_options(simulate_cluster PRIVATE LINKER:--wrap=${symbol})
endfunction()

wrap_symbol(WRITE_LOG _ZN7nearcut9write_logENS_8LogLevelESt17basic_string_viewIcSt11char_traitsIcEE)
wrap_symbol(IS_SMALL_QUERY _ZN7nearcut14is_small_queryERKNS_9QueryPlanE)
wrap_symbol(PARSE_WRITE_TOKEN
            _ZN7nearcut17parse_write_tokenESt17basic_string_viewIcSt11char_traitsIcEE)
wrap_symbol(FIND_REASON
            _ZN7nearcut12RemovalIndex11find_reasonERKNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEEE)
wrap_symbol(RENEW_LEASE _ZN7nearcut13LeaseProtocol11renew_leaseEv)
wrap_symbol(GET_DISK_EPOCH _ZNK7nearcut7DiskSet9get_epochEv)
