find_library(SODIUM sodium REQUIRED)
find_package(spdlog REQUIRED)
tidegate_component(net LINK tidegate_wire ${SODIUM} spdlog::spdlog Threads::Threads TEST_LINK tidegate_cluster)
