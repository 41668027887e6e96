// Times the sampler of top talkers, and measures how well it sees a small cap among large ones.
#include <fmt/format.h>

#include <chrono>
#include <cmath>
#include <random>

#include "node/talker_sampler.h"

namespace tidegate {
namespace {

constexpr std::size_t kBatch = 64;
constexpr std::size_t kPacketsPerSecond = 20'000'000;
constexpr std::size_t kSeconds = 10;
constexpr GroupId kThinGroup = 30'001;
constexpr std::uint32_t kLength = 1250;
constexpr std::size_t kThinEvery = kPacketsPerSecond / 1000;  // 10 Mbps.

// Groups are picked by Zipf's law, and each packet has one at both ends.
void measure(GroupId groups) {
  std::mt19937 random(1);
  const auto pick = [&] {
    return static_cast<GroupId>(std::pow(groups, std::uniform_real_distribution<>()(random)));
  };
  std::vector<Charge> charges(16 * kThinEvery);
  for (Charge& charge : charges) charge = {pick(), pick(), kLength};
  for (std::size_t index = 0; index < charges.size(); index += kThinEvery)
    charges[index].destination = kThinGroup;
  const std::vector<PacketHeader> packets(kBatch);
  const std::vector<Decision> decisions(kBatch, {Verdict::kForward});

  Instant now;
  const auto sampler = std::make_unique<TalkerSampler>(now, 1);
  std::vector<Talk> talks;
  std::chrono::nanoseconds spent{};
  for (std::size_t second = 0; second < kSeconds; ++second) {
    const auto start = std::chrono::steady_clock::now();
    for (std::size_t sent = 0; sent < kPacketsPerSecond;
         sent += kBatch, now += Duration{1s} * kBatch / kPacketsPerSecond) {
      sampler->admit(now, packets, std::span(charges).subspan(sent % charges.size(), kBatch), decisions);
    }
    spent += std::chrono::steady_clock::now() - start;
    sampler->drain(talks);
  }
  const auto thin = std::ranges::count(talks, cap_id(kThinGroup, Direction::kIngress), &Talk::cap);
  fmt::print("{:>6} groups: {:.2f} ns a packet, {} samples a second, {:.1f} of them of the 10 Mbps cap\n",
             groups, static_cast<double>(spent.count()) / (kSeconds * kPacketsPerSecond),
             talks.size() / kSeconds, static_cast<double>(thin) / kSeconds);
}

}  // namespace
}  // namespace tidegate

int main() {
  for (const tidegate::GroupId groups : {2, 300, 30'000}) tidegate::measure(groups);
}
