# What `cmake --install` puts in place, and the Debian package that `cpack` makes of it.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME main)
set(made ${CMAKE_BINARY_DIR}/packaging)
file(MAKE_DIRECTORY ${made})
add_custom_command(OUTPUT ${made}/tidegate.1.gz ${made}/tidegate.bash DEPENDS tidegate tidegate-check
  COMMAND tidegate manual > ${made}/tidegate.1
  COMMAND gzip -9nf ${made}/tidegate.1
  COMMAND tidegate completion > ${made}/tidegate.bash)
add_custom_target(installable ALL DEPENDS tidegate_library ${made}/tidegate.1.gz ${made}/tidegate.bash)

# Left to `sudo cmake --install`, it would be root's, and stop the next package or test.
file(TOUCH ${CMAKE_BINARY_DIR}/install_manifest.txt)

file(RELATIVE_PATH bin_to_lib ${CMAKE_INSTALL_FULL_BINDIR} ${CMAKE_INSTALL_FULL_LIBDIR})
set_target_properties(tidegate-rehearsal-server PROPERTIES INSTALL_RPATH $ORIGIN/${bin_to_lib})
install(TARGETS tidegate tidegate-check tidegate-rehearsal-server)
install(PROGRAMS packaging/tidegate-bird packaging/tidegate-frr packaging/tidegate-demo packaging/tidegate-socket-limits TYPE BIN)
install(DIRECTORY examples/ DESTINATION ${CMAKE_INSTALL_DATADIR}/tidegate PATTERN *.py EXCLUDE)
install(PROGRAMS examples/send-vxlan.py DESTINATION ${CMAKE_INSTALL_DATADIR}/tidegate)
install(DIRECTORY ansible monitoring DESTINATION ${CMAKE_INSTALL_DATADIR}/tidegate)
install(FILES ${made}/tidegate.1.gz DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)
install(FILES ${made}/tidegate.bash DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions RENAME tidegate)
install(FILES packaging/tidegate-server@.service packaging/tidegate-allocator@.service packaging/tidegate-barrier@.service
  packaging/tidegate-attached@.service packaging/tidegate-bird@.service packaging/tidegate-frr@.service
  packaging/run-tidegate-bpf.mount DESTINATION lib/systemd/system)

# The manual, and all that it links to, laid out as in the source tree. scripts/check-links finds what is missing.
install(DIRECTORY docs TYPE DOC)
install(FILES README.md CHANGELOG.md TYPE DOC)
foreach(linked IN ITEMS
    bench/README.md examples/bird/bird.conf examples/frr/frr.conf examples/forwarder/forwarder.c include/tidegate/tidegate.h
    monitoring/alerts.yml monitoring/dashboard.json monitoring/prometheus.yml
    src/README.md src/checking/audit/README.md src/checking/sim/README.md src/operating/admin/openapi.json
    tests/promises/README.md)
  cmake_path(GET linked PARENT_PATH folder)
  install(FILES ${linked} DESTINATION ${CMAKE_INSTALL_DOCDIR}/${folder})
endforeach()
# The journal stays with the source, so links to it become plain text.
install(CODE "set(manual ${CMAKE_INSTALL_DOCDIR})")
install(CODE [=[
  cmake_path(ABSOLUTE_PATH manual BASE_DIRECTORY "${CMAKE_INSTALL_PREFIX}")
  file(GLOB_RECURSE pages "$ENV{DESTDIR}${manual}/*.md")
  foreach(page IN LISTS pages)
    file(READ "${page}" text)
    string(REGEX REPLACE "\\[([^][]*)\\]\\([./]*journal/[^)]*\\)" "\\1" text "${text}")
    file(WRITE "${page}" "${text}")
  endforeach()
]=])

install(TARGETS tidegate_library EXPORT tidegate)
install(DIRECTORY include/ TYPE INCLUDE)
set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/tidegate)
install(EXPORT tidegate NAMESPACE tidegate:: FILE tidegate-config.cmake DESTINATION ${package_folder})
# The C interface only grows, so a program that asks for an earlier release still builds.
write_basic_package_version_file(${made}/tidegate-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${made}/tidegate-config-version.cmake DESTINATION ${package_folder})
file(RELATIVE_PATH pc_to_prefix ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig ${CMAKE_INSTALL_PREFIX})
configure_file(packaging/tidegate.pc.in ${made}/tidegate.pc @ONLY)
install(FILES ${made}/tidegate.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

# The wire server has a package of its own, as it needs DPDK.
if(TARGET tidegate-wire)
  add_dependencies(installable tidegate-wire)
  install(TARGETS tidegate-wire COMPONENT wire)
  install(FILES packaging/tidegate-wire@.service DESTINATION lib/systemd/system COMPONENT wire)
endif()

set(CPACK_GENERATOR DEB)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_MAIN_PACKAGE_NAME tidegate)
set(CPACK_DEBIAN_WIRE_DESCRIPTION "A server that sits between two ports, on DPDK.")
set(CPACK_DEBIAN_WIRE_PACKAGE_DEPENDS "tidegate (= ${PROJECT_VERSION}), librte-meta-allpmds")
set(CPACK_DEBIAN_WIRE_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/wire/prerm)
set(CPACK_DEBIAN_WIRE_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_PACKAGE_CONTACT "The tidegate project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "distributed bandwidth limiter")
set(CPACK_PACKAGE_DESCRIPTION "One bandwidth cap for many IP addresses, enforced across many servers.")
set(CPACK_PACKAGE_DIRECTORY ${CMAKE_BINARY_DIR})
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
# The upper bound admits Debian's revisions of that release, and no snapshot such as 0.22.1+git.
set(CPACK_DEBIAN_MAIN_PACKAGE_DEPENDS
  "passwd, libraft0 (>= ${TIDEGATE_LIBRAFT_VERSION}), libraft0 (<< ${TIDEGATE_LIBRAFT_VERSION}+)")
set(CPACK_DEBIAN_MAIN_PACKAGE_RECOMMENDS nftables)  # For attached servers.
set(CPACK_DEBIAN_MAIN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/postinst ${PROJECT_SOURCE_DIR}/packaging/prerm)
set(CPACK_DEBIAN_MAIN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
