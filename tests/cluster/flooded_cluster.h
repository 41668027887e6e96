#pragma once

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include "cluster/fixture.h"

namespace tidegate {

inline constexpr std::uint32_t kFlows = 32;
inline constexpr std::uint32_t kLength = 1250;

// Two servers and one group, audited by the kernel's time of each arrival.
class FloodedCluster : public testing::Test {
 protected:
  struct Arrival {
    Duration at;
    std::uint32_t mark;
  };

  void start(Rate cap, std::uint16_t threads) {
    cap_ = static_cast<double>(cap.bits_per_second);
    enlarge_buffers(sink_, 4 << 20);
    timespec none{};
    ioctl(sink_.get(), SIOCGSTAMPNS, &none);  // Turns the stamps on.
    auto started = Cluster::up({.dir = scratch_.path(),
                                .servers = 2,
                                .next_hops = {Endpoint::of_socket(sink_.get()).to_string()},
                                .threads = threads,
                                .program = TIDEGATE_PROGRAM});
    ASSERT_TRUE(started.ok()) << started.status();
    cluster_ = *std::move(started);
    const auto version =
        ApiClient::create(local_cluster_options(scratch_.path()).value())->put_group(group_with_cap(cap));
    ASSERT_TRUE(version.ok()) << version.status();
    ASSERT_EQ(cluster_->wait_until_settled(*version, kPatience), absl::OkStatus());
    // Each flow has its own source port, and so its own thread.
    while (flows_.size() < kFlows) flows_.push_back(bind_udp(Endpoint::loopback(0)).value());
  }

  // Offers twice the cap, to each of `servers` in turn. A packet's mark, modulo kFlows, is its flow.
  void flood(const std::vector<std::size_t>& servers, Duration span) {
    std::vector<Endpoint> ports;
    ports.reserve(servers.size());
    for (const std::size_t server : servers)
      ports.push_back(Endpoint::parse(cluster_->manifest().servers[server].data).value());
    const Instant began = local_now();
    const double rate = 2 * cap_ / 8 / kLength;
    for (double sent = 0; local_now() < began + span; collect()) {
      if (sent >= rate * to_seconds(local_now() - began)) {
        std::this_thread::sleep_for(200us);
        continue;
      }
      const std::string datagram = vxlan_datagram(kLength, ++marks_);
      const Endpoint& to = ports[marks_ / kFlows % ports.size()];
      sendto(flows_[marks_ % kFlows].get(), datagram.data(), datagram.size(), 0, to.data(), to.size());
      ++sent;
    }
  }

  void collect_the_rest() {
    std::this_thread::sleep_for(400ms);
    collect();
  }

  void collect() {
    std::string datagram(kVxlanOverhead + kLength, 0);
    while (recv(sink_.get(), datagram.data(), datagram.size(), 0) > 0) {
      timespec at{};
      ioctl(sink_.get(), SIOCGSTAMPNS, &at);
      arrivals_.push_back({to_duration(at), mark_of(datagram)});
    }
  }

  [[nodiscard]] double worst_second() {
    std::ranges::sort(arrivals_, {}, &Arrival::at);
    std::size_t most = 0;
    for (std::size_t first = 0, last = 0; last < arrivals_.size(); ++last) {
      while (arrivals_[first].at <= arrivals_[last].at - 1s) ++first;
      most = std::max(most, last - first + 1);
    }
    return static_cast<double>(most * kLength * 8) / cap_;
  }

  double cap_ = 0;
  ScratchDir scratch_;
  Fd sink_ = bind_udp(Endpoint::loopback(0)).value();
  std::unique_ptr<Cluster> cluster_;
  std::vector<Fd> flows_;
  std::uint32_t marks_ = 0;
  std::vector<Arrival> arrivals_;
};

}  // namespace tidegate
