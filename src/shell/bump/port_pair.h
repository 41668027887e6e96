#pragma once

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "absl/status/status.h"
#include "ports/frame_pool.h"
#include "ports/spelling.h"

namespace tidegate::bump {

// The two ports of a wire, and the memory of their frames: mbufs, unless one is a memif.
class PortPair {
 public:
  // Once in a process. The outside's comes first. Each thread may keep `in_hand` frames beside its queues'.
  [[nodiscard]] absl::Status open(const std::array<std::string, 2>& texts, std::size_t threads,
                                  std::size_t in_hand);

  [[nodiscard]] ports::Port& outside() const { return *ports_[0]; }
  [[nodiscard]] ports::Port& members() const { return *ports_[1]; }

 private:
  using Spellings = std::array<ports::Spelling, 2>;

  [[nodiscard]] absl::Status open_memifs(const Spellings& spellings, std::size_t threads,
                                         std::size_t in_hand);
  [[nodiscard]] absl::Status open_others(const Spellings& spellings, std::size_t threads,
                                         std::size_t in_hand);

  std::array<Fd, 2> reservations_;
  std::vector<ports::FramePool> pools_;
  std::array<std::unique_ptr<ports::Port>, 2> ports_;
};

}  // namespace tidegate::bump
