tidegate_component(cluster LINK tidegate_daemon tidegate_scenario TEST_LINK tidegate_client tidegate_library
                   TEST_SHARDS 2)
tidegate_test_needs_program(cluster)
tidegate_test_preloads(cluster stopped_clock)
if(TARGET cluster_test)
  add_dependencies(cluster_test installable)
  target_compile_definitions(cluster_test PRIVATE
    TIDEGATE_CMAKE="${CMAKE_COMMAND}" TIDEGATE_BUILD_DIR="${CMAKE_BINARY_DIR}"
    TIDEGATE_C_FLAGS="$<$<BOOL:$<1:${TIDEGATE_SANITIZE}>>:-fsanitize=${TIDEGATE_SANITIZE}>")
endif()
