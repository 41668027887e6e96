find_package(SQLite3 REQUIRED)
find_package(SQLiteCpp REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(XxHash REQUIRED IMPORTED_TARGET libxxhash)

tidegate_component(store LINK tidegate_consensus tidegate_net SQLiteCpp SQLite::SQLite3 PkgConfig::XxHash spdlog::spdlog
  TEST_LINK tidegate_client tidegate_cluster tidegate_config)
tidegate_test_needs_program(store)
tidegate_test_preloads(store bad_disk)
