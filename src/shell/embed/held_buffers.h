#pragma once

#include <utility>
#include <vector>

#include "embed/c_interface.h"
#include "packet/verdict.h"

namespace tidegate::embed {

// The buffers that one worker keeps for a data plane, by ticket. It allocates only when it is made.
class HeldBuffers {
 public:
  struct Entry {
    tidegate_buffer buffer{};  // Without bytes if the ticket is not in use.
    Charge charge;
    tidegate_format format = TIDEGATE_PLAIN_IP;
  };

  HeldBuffers() { entries_.reserve(kMaxHeldPackets); }
  HeldBuffers(const HeldBuffers&) = delete;
  HeldBuffers& operator=(const HeldBuffers&) = delete;
  ~HeldBuffers() {
    for (const Entry& entry : entries_) {
      if (entry.buffer.bytes != nullptr) plane_.free(plane_.context, &entry.buffer, 1);
    }
  }

  void keep(Ticket ticket, const Entry& entry, const tidegate_data_plane& plane) {
    if (ticket >= entries_.size()) entries_.resize(ticket + 1);
    entries_[ticket] = entry;
    plane_ = plane;
  }

  [[nodiscard]] Entry take(Ticket ticket) { return std::exchange(entries_.at(ticket), {}); }

 private:
  std::vector<Entry> entries_;
  tidegate_data_plane plane_{};
};

}  // namespace tidegate::embed
