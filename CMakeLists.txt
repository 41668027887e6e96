cmake_minimum_required(VERSION 3.25)
project(tidegate VERSION 0.3.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()

include(cmake/toolchain.cmake)
include(cmake/components.cmake)

# Each folder src/LAYER/NAME is one component, and declares its own dependencies.
foreach(layer IN LISTS TIDEGATE_LAYERS)
  file(GLOB component_lists CONFIGURE_DEPENDS ${layer}/*/CMakeLists.txt)
  foreach(component_list IN LISTS component_lists)
    cmake_path(GET component_list PARENT_PATH component_folder)
    add_subdirectory(${component_folder})
  endforeach()
endforeach()

add_subdirectory(bench EXCLUDE_FROM_ALL)

include(cmake/install.cmake)
if(BUILD_TESTING)
  add_subdirectory(tests/fuzz)
  add_test(NAME promises COMMAND python3 -B ${PROJECT_SOURCE_DIR}/tests/promises/test_doctored.py)
  add_test(NAME network COMMAND python3 -B ${PROJECT_SOURCE_DIR}/tests/network/test_network.py $<TARGET_FILE:tidegate>)
  add_test(NAME network_customers COMMAND python3 -B ${PROJECT_SOURCE_DIR}/tests/network/test_customers.py $<TARGET_FILE:tidegate>)
  add_test(NAME network_mtu COMMAND python3 -B ${PROJECT_SOURCE_DIR}/tests/network/test_mtu.py $<TARGET_FILE:tidegate>)
  add_test(NAME network_queues COMMAND python3 -B ${PROJECT_SOURCE_DIR}/tests/network/test_queues.py $<TARGET_FILE:tidegate>)
  add_test(NAME network_names COMMAND python3 -B ${PROJECT_SOURCE_DIR}/tests/network/test_names.py $<TARGET_FILE:tidegate>)
  add_library(no_tcx MODULE tests/network/no_tcx.c)
  add_test(NAME network_attach
    COMMAND python3 -B ${PROJECT_SOURCE_DIR}/tests/network/test_attach.py $<TARGET_FILE:tidegate> $<TARGET_FILE:no_tcx>)
  add_test(NAME network_attach_leaks
    COMMAND python3 -B ${PROJECT_SOURCE_DIR}/tests/network/test_attach_leaks.py $<TARGET_FILE:tidegate> $<TARGET_FILE:stopped_clock>
            $<TARGET_FILE:no_tcx>)
  add_test(NAME network_attach_exits COMMAND python3 -B ${PROJECT_SOURCE_DIR}/tests/network/test_attach_exits.py $<TARGET_FILE:tidegate>)
  add_test(NAME network_attach_xdp COMMAND python3 -B ${PROJECT_SOURCE_DIR}/tests/network/test_attach_xdp.py $<TARGET_FILE:tidegate>)
  add_test(NAME network_attach_handover
    COMMAND python3 -B ${PROJECT_SOURCE_DIR}/tests/network/test_attach_handover.py $<TARGET_FILE:tidegate>)
  add_library(slewed_clock MODULE tests/network/slewed_clock.c)
  add_test(NAME network_attach_faults
    COMMAND python3 -B ${PROJECT_SOURCE_DIR}/tests/network/test_attach_faults.py $<TARGET_FILE:tidegate> $<TARGET_FILE:slewed_clock>)
  add_test(NAME network_attach_region COMMAND python3 -B ${PROJECT_SOURCE_DIR}/tests/network/test_attach_region.py $<TARGET_FILE:tidegate>)

  find_package(PkgConfig REQUIRED)
  pkg_check_modules(Dpdk QUIET libdpdk)
  if(Dpdk_FOUND)
    add_library(tidegate::tidegate ALIAS tidegate_library)
    add_subdirectory(examples/dpdk)
    set(dpdk_forwarder $<TARGET_FILE:dpdk_forwarder>)
  endif()
  add_test(NAME dpdk
    COMMAND python3 -B ${PROJECT_SOURCE_DIR}/tests/network/test_dpdk.py $<TARGET_FILE:tidegate> ${dpdk_forwarder})
  set_tests_properties(network network_attach network_attach_leaks network_attach_exits network_attach_faults network_attach_handover
    network_attach_region network_attach_xdp network_customers network_mtu network_queues network_names dpdk PROPERTIES SKIP_RETURN_CODE 77)

  # Each runs several daemons and times their packets, which a starved host would falsify.
  get_directory_property(network_tests TESTS)
  list(FILTER network_tests INCLUDE REGEX "^network")
  set_tests_properties(${network_tests} PROPERTIES PROCESSORS 3)
endif()
