// The wire server's peers: DPDK's bare forwarding, and its shaper with a pipe for each group.
//
//   wire_peer OUTSIDE_PORT MEMBERS_PORT BUSY_CAP_BITS CORE...
//
// With a cap of 0 it is bare. Each core's shapers get an equal part of each cap. With "own" it is bare on
// the wire server's ports, and not on DPDK's driver. It runs until it is killed.
#include <rte_hash.h>
#include <rte_hash_crc.h>
#include <rte_ip.h>
#include <rte_sched.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <thread>

#include "bump/dpdk_port.h"
#include "bump/port_pair.h"
#include "cores.h"
#include "crowd.h"

namespace tidegate::bench {
namespace {

constexpr std::size_t kBurst = 64;
constexpr std::uint64_t kPortBytes = 400'000'000'000 / 8;
constexpr std::uint64_t kQuietBytes = 10'000'000'000 / 8;

rte_hash* make_table() {
  const rte_hash_parameters parameters{.name = "members",
                                       .entries = kCrowdGroups * kMembersEach * 5 / 4,
                                       .key_len = sizeof(std::uint32_t),
                                       .hash_func = rte_hash_crc};
  rte_hash* const table = rte_hash_create(&parameters);
  check(table != nullptr, "DPDK has memory for its table");
  rte_hash_set_cmp_func(table, [](const void* a, const void* b, std::size_t) {
    return static_cast<int>(std::memcmp(a, b, sizeof(std::uint32_t)) != 0);
  });
  for (std::uint32_t i = 0; i < kCrowdGroups * kMembersEach; ++i) {
    const std::uint32_t key = rte_cpu_to_be_32(member_of(i / kMembersEach, i % kMembersEach));
    check(rte_hash_add_key_data(table, &key, std::bit_cast<void*>(std::uintptr_t{i / kMembersEach})) == 0,
          "it fits");
  }
  return table;
}

rte_sched_pipe_params pipe_of(std::uint64_t bytes) {
  rte_sched_pipe_params pipe{.tb_rate = bytes,
                             .tb_size = bytes / 100,
                             .tc_period = 10,
                             .tc_ov_weight = 1,
                             .wrr_weights = {1, 1, 1, 1}};
  pipe.tc_rate[RTE_SCHED_TRAFFIC_CLASS_BE] = bytes;
  return pipe;
}

rte_sched_port* make_shaper(std::uint64_t busy_bytes) {
  constexpr std::uint32_t kPipes = std::bit_ceil(kCrowdGroups);
  rte_sched_subport_profile_params profile{.tb_rate = kPortBytes, .tb_size = 1'000'000, .tc_period = 10};
  std::ranges::fill(profile.tc_rate, kPortBytes);
  rte_sched_port_params port{.name = "shaper",
                             .rate = kPortBytes,
                             .mtu = 1522,
                             .n_subports_per_port = 1,
                             .subport_profiles = &profile,
                             .n_subport_profiles = 1,
                             .n_max_subport_profiles = 1,
                             .n_pipes_per_subport = kPipes};
  std::array pipes = {pipe_of(kQuietBytes), pipe_of(busy_bytes)};
  rte_sched_subport_params subport{.n_pipes_per_subport_enabled = kPipes,
                                   .pipe_profiles = pipes.data(),
                                   .n_pipe_profiles = pipes.size(),
                                   .n_max_pipe_profiles = pipes.size()};
  subport.qsize[RTE_SCHED_TRAFFIC_CLASS_BE] = 64;
  rte_sched_port* const shaper = rte_sched_port_config(&port);
  check(shaper != nullptr && rte_sched_subport_config(shaper, 0, &subport, 0) == 0, "the shaper is valid");
  for (std::uint32_t group = 0; group < kCrowdGroups; ++group)
    check(rte_sched_pipe_config(shaper, 0, group, group < kBusyGroups ? 1 : 0) == 0, "the pipe is valid");
  return shaper;
}

// Puts the frames in, and others in their place.
std::size_t shape(rte_sched_port* shaper, const rte_hash* table, bool are_uploads,
                  std::span<rte_mbuf*> frames, std::size_t count) {
  std::array<const void*, kBurst> keys;
  std::array<void*, kBurst> groups{};
  for (std::size_t i = 0; i < count; ++i) {
    const auto* const ip = rte_pktmbuf_mtod_offset(frames[i], rte_ipv4_hdr*, RTE_ETHER_HDR_LEN);
    keys[i] = are_uploads ? static_cast<const void*>(&ip->src_addr) : &ip->dst_addr;
  }
  if (std::uint64_t hits = 0; count > 0)
    rte_hash_lookup_bulk_data(table, keys.data(), count, &hits, groups.data());
  for (std::size_t i = 0; i < count; ++i) {
    rte_sched_port_pkt_write(shaper, frames[i], 0, std::bit_cast<std::uintptr_t>(groups[i]),
                             RTE_SCHED_TRAFFIC_CLASS_BE, 0, RTE_COLOR_GREEN);
  }
  rte_sched_port_enqueue(shaper, frames.data(), count);
  return rte_sched_port_dequeue(shaper, frames.data(), frames.size());
}

void forward_on_own_ports(const std::vector<std::string>& words) {
  bump::PortPair pair;
  check(pair.open({words[0], words[1]}, words.size() - 3, 0).ok(), "the ports open");
  const std::array ends = {&pair.outside(), &pair.members()};
  std::vector<std::jthread> threads;
  threads.reserve(words.size());
  for (std::size_t queue = 0; queue < words.size() - 3; ++queue) {
    threads.emplace_back([&, queue] {
      settle_on(std::stoul(words[3 + queue]));
      std::array<ports::Frame, kBurst> room{};
      for (std::size_t side = 0;; side = 1 - side) {
        const std::span frames = std::span(room).first(ends[side]->receive(queue, room));
        if (!frames.empty()) ends[side]->free(queue, frames.subspan(ends[1 - side]->send(queue, frames)));
      }
    });
  }
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(100))) {
    for (ports::Port* const end : ends) end->check_link();
  }
}

void run(const std::vector<std::string>& words) {
  check(words.size() >= 4, "it is given two ports, a cap and cores");
  if (words[2] == "own") return forward_on_own_ports(words);
  const std::size_t queues = words.size() - 3;
  const std::uint64_t busy_bytes = std::stoull(words[2]) / 8 / queues;
  constexpr std::size_t kBuffers = 40'000;
  constexpr std::size_t kShaperBuffers = 100'000;  // As much memory as a table, or two shapers, takes.
  const std::size_t spare = busy_bytes == 0 ? 0 : (queues + 1) * kShaperBuffers;
  check(bump::start_dpdk(std::span(words).first(2), queues * kBuffers + spare).ok(), "DPDK starts");
  std::vector<rte_mempool*> pools(queues);
  for (std::size_t i = 0; i < queues; ++i)
    pools[i] = bump::make_buffers("frames" + std::to_string(i), kBuffers, SOCKET_ID_ANY).value();
  const rte_hash* const table = busy_bytes == 0 ? nullptr : make_table();
  std::vector<std::array<rte_sched_port*, 2>> shapers(queues);
  for (std::size_t i = 0; table != nullptr && i < queues; ++i)
    shapers[i] = {make_shaper(busy_bytes), make_shaper(busy_bytes)};
  const std::array ends = {bump::DpdkPort::open(ports::Spelling(words[0])).value(),
                           bump::DpdkPort::open(ports::Spelling(words[1])).value()};
  for (const auto& end : ends) check(end->start(pools).ok(), "a port starts");

  std::vector<std::jthread> threads;
  threads.reserve(queues);
  for (std::size_t queue = 0; queue < queues; ++queue) {
    threads.emplace_back([&, queue] {
      settle_on(std::stoul(words[3 + queue]));
      std::array<rte_mbuf*, kBurst> frames{};
      for (std::size_t side = 0;; side = 1 - side) {
        std::size_t count = rte_eth_rx_burst(ends[side]->id(), queue, frames.data(), kBurst);
        if (table != nullptr) count = shape(shapers[queue][side], table, side == 1, frames, count);
        const std::size_t sent =
            count == 0 ? 0 : rte_eth_tx_burst(ends[1 - side]->id(), queue, frames.data(), count);
        rte_pktmbuf_free_bulk(frames.data() + sent, count - sent);
      }
    });
  }
}

}  // namespace
}  // namespace tidegate::bench

// NOLINTNEXTLINE(bugprone-exception-escape): it ends the benchmark.
int main(int argc, char** argv) { tidegate::bench::run({argv + 1, argv + argc}); }
