find_package(Boost 1.81 REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(XxHash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)

tidegate_component(config LINK tidegate_packet tidegate_wire Boost::headers PkgConfig::XxHash)
