tidegate_component(node
  LINK tidegate_config tidegate_consensus tidegate_lease tidegate_packet tidegate_police tidegate_slices
  TEST_LINK tidegate_client tidegate_cluster)
tidegate_test_needs_program(node)
if(TARGET node_test)
  add_library(stepped_clock MODULE ${PROJECT_SOURCE_DIR}/tests/node/stepped_clock.c)
  add_dependencies(node_test stepped_clock)
  target_compile_definitions(node_test PRIVATE TIDEGATE_STEPPED_CLOCK="$<TARGET_FILE:stepped_clock>")
endif()
