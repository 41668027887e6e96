find_package(nlohmann_json REQUIRED)
find_library(PROMETHEUS_LIBRARY prometheus-cpp-core REQUIRED)  # Its CMake package would also want curl and civetweb.
find_package(spdlog REQUIRED)
tidegate_component(monitor
  LINK tidegate_watch tidegate_net tidegate_client absl::time ${PROMETHEUS_LIBRARY} spdlog::spdlog
  TEST_LINK tidegate_cluster TEST_SHARDS 6)
tidegate_test_needs_program(monitor)
if(TARGET monitor_test)
  target_sources(monitor_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/admin/description.cpp
                                      ${PROJECT_SOURCE_DIR}/tests/telemetry/fake_region.cpp)
endif()

# The status page is part of the program.
set(page_files "")
foreach(file IN ITEMS status.html status.css status.js dom.js events.js fleet.js group.js plots.js rates.js region.js
                      usage.js words.js)
  file(READ page/${file} content)
  string(APPEND page_files "    PageFile{\"${file}\", R\"file(${content})file\"},\n")
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page/${file})
endforeach()
configure_file(page/page_files.h.in ${CMAKE_BINARY_DIR}/generated/monitor/page_files.h @ONLY)
