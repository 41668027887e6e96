find_package(SQLite3 REQUIRED)
find_package(SQLiteCpp REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(XxHash REQUIRED IMPORTED_TARGET libxxhash)

tidegate_component(store LINK tidegate_consensus tidegate_net SQLiteCpp SQLite::SQLite3 PkgConfig::XxHash
  TEST_LINK tidegate_client tidegate_cluster tidegate_config)
tidegate_test_needs_program(store)
if(TARGET store_test)
  add_library(bad_disk MODULE ${PROJECT_SOURCE_DIR}/tests/store/bad_disk.c)
  add_dependencies(store_test bad_disk)
  target_compile_definitions(store_test PRIVATE TIDEGATE_BAD_DISK="$<TARGET_FILE:bad_disk>")
endif()
