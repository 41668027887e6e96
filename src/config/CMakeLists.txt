find_package(PkgConfig REQUIRED)
pkg_check_modules(XxHash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)

tidegate_component(config LINK tidegate_packet tidegate_wire PkgConfig::XxHash)
