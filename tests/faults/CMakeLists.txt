# The linker redirects calls of these functions to mutations.cc, so the product has no test hooks.
set(MERGE_PARTIALS_SYMBOL
    _ZN7nearcut14merge_partialsERKNS_9QueryPlanElSt4spanISt4byteLm18446744073709551615EES3_IKS4_Lm18446744073709551615EE)
set(WRITE_BUFFER_SYMBOL
    _ZN7nearcut19ResultStreamEncoder12write_bufferESt4spanIKSt4byteLm18446744073709551615EE)
set(COMPLETE_REPLICAS_SYMBOL
    _ZN7nearcut17complete_replicasERKNS_11ShardCopier12DependenciesERNS_11BlobServiceERNS_15VersionResolverERKNS_14ReplicaSourcesERKNS_13IngestAttemptERNS_10WriteMeterERKSt10stop_token)
set(REQUEST_REPAIR_SYMBOL _ZN7nearcut13ShardRepairer14request_repairERKNS_8ShardKeyE)

add_executable(nearcut_mutant mutations.cc sync_hooks.cc ${PROJECT_SOURCE_DIR}/src/cli/main.cc)
target_link_libraries(nearcut_mutant PRIVATE nearcut_cli)
set_source_files_properties(mutations.cc PROPERTIES COMPILE_OPTIONS -fno-access-control)
foreach(name MERGE_PARTIALS_SYMBOL WRITE_BUFFER_SYMBOL COMPLETE_REPLICAS_SYMBOL REQUEST_REPAIR_SYMBOL)
  target_compile_definitions(nearcut_mutant PRIVATE ${name}="${${name}}")
  target_link_options(nearcut_mutant PRIVATE LINKER:--wrap=${${name}})
endforeach()
target_link_options(nearcut_mutant PRIVATE LINKER:--wrap=fsync LINKER:--wrap=syncfs)
add_dependencies(unit_tests nearcut_mutant)
