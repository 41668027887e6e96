find_package(nlohmann_json REQUIRED)
tidegate_component(scenario LINK tidegate_base tidegate_csv nlohmann_json::nlohmann_json)
