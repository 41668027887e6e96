#pragma once

#include <array>
#include <bitset>
#include <boost/lockfree/spsc_queue.hpp>
#include <cstdint>
#include <memory>
#include <random>
#include <span>
#include <vector>

#include "node/talk.h"
#include "packet/header.h"
#include "packet/verdict.h"

namespace tidegate {

// Samples one worker's packets, to tell which addresses use a cap. Every byte of a cap is equally likely to
// be picked, and each sample says how many bytes it stands for, so sums of samples are unbiased.
//
// Caps share a small table of countdowns, each with a sampling rate of its own. So a 10 Mbps cap gets as many
// samples as the 400 Gbps cap beside it, and a packet that is not picked costs a subtraction for each end.
//
// One thread calls admit() and release(), which take no lock and allocate nothing. One other may call
// drain().
class TalkerSampler {
 public:
  static constexpr std::uint32_t kSamplesPerSecond = 8192;  // Once the rates have adapted.
  static constexpr std::size_t kCapacity =
      4 * kSamplesPerSecond;  // Samples beyond it are lost until a drain.

  TalkerSampler(Instant now, std::uint64_t seed);

  void admit(Instant now, std::span<const PacketHeader> packets, std::span<const Charge> charges,
             std::span<const Decision> decisions);

  // Takes the final verdicts of held packets.
  void release(std::span<const Decision> released);

  void drain(std::vector<Talk>& talks);

 private:
  static constexpr std::uint32_t kMostQuota = 2048;  // Gives a second's rate to about 2%.
  static constexpr std::size_t kCountdowns = 1024;

  // Without initialisers, so that the memory for held packets is not touched until it is used.
  struct Sample {
    std::uint64_t address_high;
    std::uint64_t address_low;
    float bytes;
    CapId cap : 30;
    CapId ipv6 : 1;
    CapId passed : 1;
  };

  struct Pace {
    double gap_bytes = 1;  // The mean distance between samples.
    double bytes = 0;      // That this second's samples stand for.
    std::uint32_t samples = 0;
  };

  [[gnu::noinline]] void take(CapId cap, const Address& address, std::uint32_t length, Decision decision);
  void share_budget();
  void adapt(Instant now);
  void draw(std::size_t countdown);

  std::array<std::int64_t, kCountdowns> bytes_left_{};
  Instant next_adaptation_;
  std::array<Pace, kCountdowns> paces_;
  std::uint32_t quota_ = kMostQuota;  // Samples a second for each countdown.
  std::uint32_t samples_ = 0;         // In this second.
  std::minstd_rand random_;

  // By ticket times two, plus the direction.
  std::bitset<2 * kMaxHeldPackets> is_held_;
  std::unique_ptr<Sample[]> held_ = std::make_unique_for_overwrite<Sample[]>(2 * kMaxHeldPackets);

  boost::lockfree::spsc_queue<Sample> ring_{kCapacity};
};

}  // namespace tidegate
