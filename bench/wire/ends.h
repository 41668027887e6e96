#pragma once

#include <pthread.h>
#include <rte_lcore.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "base/check.h"
#include "bump/dpdk.h"
#include "bump/port.h"

namespace tidegate::bench {

// The outside's port and the members'.
struct Ends {
  Ends(const std::array<std::string, 2>& spellings, std::size_t queues, std::size_t buffers_each,
       std::size_t spare_buffers = 0) {
    spdlog::set_default_logger(spdlog::stderr_logger_mt("bench"));
    check(bump::start_dpdk(spellings, queues * buffers_each + spare_buffers, {}).ok(), "DPDK starts");
    for (std::size_t i = 0; i < queues; ++i)
      pools.push_back(bump::make_buffers("frames" + std::to_string(i), buffers_each, SOCKET_ID_ANY).value());
    for (std::size_t side = 0; side < 2; ++side) {
      ports[side] = bump::Port::open(spellings[side]).value();
      check(ports[side]->start(pools).ok(), "a port starts");
    }
  }

  std::vector<rte_mempool*> pools;
  std::array<std::unique_ptr<bump::Port>, 2> ports;
};

inline void settle_on(unsigned core) {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  CPU_SET(core, &cores);
  check(pthread_setaffinity_np(pthread_self(), sizeof cores, &cores) == 0, "the core may be used");
  rte_thread_register();
}

}  // namespace tidegate::bench
