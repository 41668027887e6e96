find_package(nlohmann_json REQUIRED)
find_library(ZSTD_LIBRARY zstd REQUIRED)
tidegate_component(lab LINK tidegate_audit tidegate_client tidegate_cluster tidegate_net tidegate_packet
                   nlohmann_json::nlohmann_json ${ZSTD_LIBRARY} TEST_SHARDS 4)
tidegate_test_needs_program(lab)

# A run whose generators wait for a core is invalid.
if(TARGET lab_test)
  get_directory_property(shards TESTS)
  set_tests_properties(${shards} PROPERTIES PROCESSORS 4)
endif()
