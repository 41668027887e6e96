find_package(PkgConfig REQUIRED)
pkg_check_modules(Raft REQUIRED IMPORTED_TARGET raft>=0.22.1)
pkg_check_modules(XxHash REQUIRED IMPORTED_TARGET libxxhash)

tidegate_component(consensus LINK tidegate_wire PkgConfig::Raft PkgConfig::XxHash)
