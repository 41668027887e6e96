find_package(nlohmann_json REQUIRED)
find_library(ZSTD_LIBRARY zstd REQUIRED)
tidegate_component(lab LINK tidegate_audit tidegate_client tidegate_cluster tidegate_net tidegate_packet
                   nlohmann_json::nlohmann_json ${ZSTD_LIBRARY})
tidegate_test_needs_program(lab)

# Generators that other tests keep from the cores would make the runs invalid.
if(TEST lab)
  set_tests_properties(lab PROPERTIES RUN_SERIAL ON)
endif()
