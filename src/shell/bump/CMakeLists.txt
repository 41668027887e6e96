# The wire server is a program of its own, so that no other needs DPDK.
find_package(PkgConfig REQUIRED)
pkg_check_modules(Dpdk QUIET libdpdk)
if(NOT Dpdk_FOUND)
  return()
endif()

add_library(tidegate_dpdk STATIC copying_port.cpp dpdk.cpp dpdk_port.cpp linux_device.cpp port_pair.cpp)
target_include_directories(tidegate_dpdk SYSTEM PUBLIC ${Dpdk_INCLUDE_DIRS})
target_compile_options(tidegate_dpdk PUBLIC ${Dpdk_CFLAGS_OTHER})
target_link_libraries(tidegate_dpdk PUBLIC tidegate_ports rte_eal rte_ethdev rte_mbuf rte_mempool rte_pci)

add_executable(tidegate-wire forwarder.cpp main.cpp port_watch.cpp wire_server.cpp)
target_link_libraries(tidegate-wire PRIVATE tidegate_dpdk tidegate_workers)
