cmake_minimum_required(VERSION 3.16)
project(dpdk_forwarder C)

if(NOT TARGET tidegate::tidegate)
  find_package(tidegate 0.4 REQUIRED)
endif()
find_package(PkgConfig REQUIRED)
pkg_check_modules(Dpdk REQUIRED IMPORTED_TARGET libdpdk)

add_executable(dpdk_forwarder main.c frame.c port.c worker.c)
target_link_libraries(dpdk_forwarder PRIVATE tidegate::tidegate PkgConfig::Dpdk)
