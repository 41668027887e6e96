find_package(PkgConfig REQUIRED)
# Earlier versions can commit an entry that a majority does not hold. Later commits change who frees configurations and
# entries, under the same soname. Read libraft.cpp against the new source before changing this.
set(TIDEGATE_LIBRAFT_VERSION 0.22.1 CACHE INTERNAL "")
pkg_check_modules(Raft REQUIRED IMPORTED_TARGET raft=${TIDEGATE_LIBRAFT_VERSION})
pkg_check_modules(XxHash REQUIRED IMPORTED_TARGET libxxhash)

tidegate_component(consensus LINK tidegate_wire PkgConfig::Raft PkgConfig::XxHash)

if(BUILD_TESTING)
  add_test(NAME later_libraft COMMAND ${CMAKE_COMMAND} -E env PKG_CONFIG_PATH=${PROJECT_SOURCE_DIR}/tests/fixtures/later-libraft
    ${CMAKE_COMMAND} --fresh -S ${PROJECT_SOURCE_DIR} -B ${CMAKE_CURRENT_BINARY_DIR}/later-libraft -G ${CMAKE_GENERATOR})
  set_tests_properties(later_libraft PROPERTIES PASS_REGULAR_EXPRESSION "0\\.22\\.2.*Configuring incomplete")
endif()
