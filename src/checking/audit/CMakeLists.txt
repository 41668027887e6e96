find_package(nlohmann_json REQUIRED)
tidegate_component(audit LINK tidegate_scenario nlohmann_json::nlohmann_json Threads::Threads)
