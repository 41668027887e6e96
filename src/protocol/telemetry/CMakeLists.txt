find_package(SQLite3 REQUIRED)
find_package(SQLiteCpp REQUIRED)
find_package(zstd REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(XxHash REQUIRED IMPORTED_TARGET libxxhash)
tidegate_component(telemetry LINK tidegate_config tidegate_wire SQLiteCpp SQLite::SQLite3 zstd::libzstd_shared
  PkgConfig::XxHash)
