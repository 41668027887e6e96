find_package(nlohmann_json REQUIRED)
find_library(ZSTD_LIBRARY zstd REQUIRED)
tidegate_component(lab LINK tidegate_audit tidegate_client tidegate_cluster tidegate_net tidegate_packet
                   nlohmann_json::nlohmann_json ${ZSTD_LIBRARY} TEST_SHARDS 4)
tidegate_test_needs_program(lab)

# Generators that other tests keep from the cores would make the runs invalid. So a shard books several times
# the cores that it uses, which on a small machine is all, and starts after the tests that load a core or the disk.
if(TARGET lab_test)
  get_directory_property(shards TESTS)
  set_tests_properties(${shards} PROPERTIES
    PROCESSORS 6 DEPENDS "consensus;dpdk;network;node;packet_races;promises;sim;store;worker_races")
endif()
