# Each is built on request: ninja -C build NAME_bench
add_executable(members_bench members_bench.cpp)
target_link_libraries(members_bench PRIVATE tidegate_config)

add_executable(busy_backup busy_backup.cpp)
target_link_libraries(busy_backup PRIVATE tidegate_consensus tidegate_telemetry)

add_library(bench_server STATIC packet_path/server.cpp packet_path/traffic.cpp)
target_link_libraries(bench_server PUBLIC tidegate_node)

add_executable(packet_path_bench packet_path/main.cpp packet_path/tidegate_path.cpp packet_path/abseil_path.cpp)
target_link_libraries(packet_path_bench PRIVATE bench_server)

add_executable(workers_bench packet_path/scaling.cpp)
target_link_libraries(workers_bench PRIVATE bench_server tidegate_net)

find_package(PkgConfig REQUIRED)
pkg_check_modules(Dpdk QUIET libdpdk)
if(Dpdk_FOUND)
  add_library(dpdk_path OBJECT packet_path/dpdk_path.cpp)
  target_include_directories(dpdk_path SYSTEM PRIVATE ${Dpdk_INCLUDE_DIRS})
  target_compile_options(dpdk_path PRIVATE ${Dpdk_CFLAGS_OTHER})
  target_link_libraries(dpdk_path PUBLIC tidegate_packet rte_eal rte_hash rte_meter)
  target_link_libraries(packet_path_bench PRIVATE dpdk_path)
  target_compile_definitions(packet_path_bench PRIVATE TIDEGATE_HAS_DPDK)

  # For scripts/bench-wire.
  add_executable(wire_load wire/load.cpp)
  target_link_libraries(wire_load PRIVATE tidegate_dpdk absl::random_random)
  add_executable(wire_peer wire/peers.cpp)
  target_link_libraries(wire_peer PRIVATE tidegate_dpdk rte_hash rte_sched)
endif()

add_executable(frame_flood frame_flood.cpp)  # For scripts/bench-attached.

add_executable(admin_bench admin_bench.cpp)
add_dependencies(admin_bench tidegate)
target_compile_definitions(admin_bench PRIVATE TIDEGATE_PROGRAM="$<TARGET_FILE:tidegate>")
target_include_directories(admin_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(admin_bench PRIVATE tidegate_client tidegate_cluster)

add_executable(scopes_bench scopes_bench.cpp)
target_link_libraries(scopes_bench PRIVATE tidegate_node)

add_executable(rates_bench rates_bench.cpp)
target_link_libraries(rates_bench PRIVATE tidegate_telemetry)

add_executable(talker_bench talker_bench.cpp)
target_link_libraries(talker_bench PRIVATE tidegate_node)

find_package(CLI11 REQUIRED)
add_executable(owner_bench owner/main.cpp owner/limit.cpp owner/owner_rig.cpp owner/recording.cpp)
target_link_libraries(owner_bench PRIVATE tidegate_session tidegate_net tidegate_scenario CLI11::CLI11)

add_executable(shards_bench shards/main.cpp shards/trial.cpp)
target_link_libraries(shards_bench PRIVATE tidegate_daemon tidegate_scenario CLI11::CLI11)
