#pragma once

#include <array>
#include <vector>

#include "daemon/attach/shared_memory.h"
#include "node/talk.h"

namespace tidegate::attach {

// Gathers the cores' samples of packets, as a TalkerSampler does a worker's, and sets how many they take.
// Caps share SharedMemory::talk_odds, so a small cap gets as many samples as the large one beside it.
class KernelTalkers {
 public:
  explicit KernelTalkers(SharedMemory& shared) : shared_(shared) {}

  void take(const CoreMemory::TalkSample& sample);

  // Appends the samples since the last call, which must be about a second ago.
  void collect(std::vector<Talk>& talks);

 private:
  SharedMemory& shared_;
  std::vector<Talk> talks_;
  std::array<std::uint32_t, kTalkOdds> samples_{};  // In this second, as if at the present odds.
  std::uint32_t quota_ = 0;                         // For each of those. 0 before the first second.
};

}  // namespace tidegate::attach
