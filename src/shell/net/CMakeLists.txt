find_library(SODIUM sodium REQUIRED)
tidegate_component(net LINK tidegate_wire ${SODIUM} Threads::Threads TEST_LINK tidegate_cluster)
