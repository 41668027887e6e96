// Servers that forward on several threads, audited by the kernel's time of each arrival.
#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <map>

#include "cluster/fixture.h"

namespace tidegate {
namespace {

constexpr std::uint32_t kFlows = 32;
constexpr std::uint32_t kLength = 1250;

class ThreadedCluster : public testing::TestWithParam<std::uint64_t> {
 protected:
  struct Arrival {
    Duration at;
    std::uint32_t mark;
  };

  void SetUp() override {
    enlarge_buffers(sink_, 4 << 20);
    timespec none{};
    ioctl(sink_.get(), SIOCGSTAMPNS, &none);  // Turns the stamps on.
    auto started = Cluster::up({.dir = scratch_.path(),
                                .servers = 2,
                                .next_hops = {Endpoint::of_socket(sink_.get()).to_string()},
                                .threads = 4,
                                .program = TIDEGATE_PROGRAM});
    ASSERT_TRUE(started.ok()) << started.status();
    cluster_ = *std::move(started);
    const auto version = ApiClient::create(local_cluster_options(scratch_.path()).value())
                             ->put_group(group_with_cap(Rate{GetParam()}));
    ASSERT_TRUE(version.ok()) << version.status();
    ASSERT_EQ(cluster_->wait_until_settled(*version, kPatience), absl::OkStatus());
    // Each flow has its own source port, and so its own thread.
    while (flows_.size() < kFlows) flows_.push_back(bind_udp(Endpoint::loopback(0)).value());
  }

  // Offers twice the cap. A packet's mark, modulo kFlows, is its flow.
  void flood(std::size_t server, Duration span) {
    const Endpoint to = Endpoint::parse(cluster_->manifest().servers[server].data).value();
    const Instant start = local_now();
    const double rate = 2 * static_cast<double>(GetParam()) / 8 / kLength;
    for (double sent = 0; local_now() < start + span; collect()) {
      if (sent >= rate * to_seconds(local_now() - start)) {
        std::this_thread::sleep_for(200us);
        continue;
      }
      const std::string datagram = vxlan_datagram(kLength, ++marks_);
      sendto(flows_[marks_ % kFlows].get(), datagram.data(), datagram.size(), 0, to.data(), to.size());
      ++sent;
    }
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
    return static_cast<double>(most * kLength * 8) / static_cast<double>(GetParam());
  }

  ScratchDir scratch_;
  Fd sink_ = bind_udp(Endpoint::loopback(0)).value();
  std::unique_ptr<Cluster> cluster_;
  std::vector<Fd> flows_;
  std::uint32_t marks_ = 0;
  std::vector<Arrival> arrivals_;
};

TEST_P(ThreadedCluster, KeepsTheCapAndEachFlowsOrderWhileTrafficMoves) {
  flood(0, 2500ms);
  flood(1, 1500ms);
  std::map<std::uint32_t, std::uint32_t> newest;
  for (const Arrival& arrival : arrivals_)
    ASSERT_GT(arrival.mark, std::exchange(newest[arrival.mark % kFlows], arrival.mark));
  EXPECT_EQ(newest.size(), kFlows);
  const double worst = worst_second();
  RecordProperty("worst_second", std::to_string(worst));
  EXPECT_LE(worst, 1.01);
  EXPECT_GT(worst, 0.5);  // More than a fixed part for each thread, or for each server.
  for (const auto& server : cluster_->manifest().servers) EXPECT_EQ(cluster_->report(server.id).crashes, 0);
}

// The first holds packets, and the second is a torrent.
INSTANTIATE_TEST_SUITE_P(Caps, ThreadedCluster, testing::Values(10'000'000, 500'000'000));

}  // namespace
}  // namespace tidegate
