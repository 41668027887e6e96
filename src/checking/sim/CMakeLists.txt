find_package(nlohmann_json REQUIRED)
tidegate_component(sim LINK tidegate_watch tidegate_audit tidegate_scenario nlohmann_json::nlohmann_json
  TEST_SHARDS 8)
