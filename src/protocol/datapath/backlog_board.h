#pragma once

#include <array>
#include <mutex>
#include <set>
#include <utility>

#include "base/cap_array.h"
#include "base/published.h"
#include "datapath/backlog_debt.h"
#include "packet/verdict.h"

namespace tidegate {

// Shows the control thread what one forwarding thread has waiting in the kernel.
class BacklogBoard {
 public:
  // `caps` are those of the packet's that are enforced.
  void add(const Charge& charge, const BacklogDebt::Caps& caps, std::int64_t bytes) {
    charged_[cap_id(charge.source, Direction::kEgress)].add(bytes);
    charged_[cap_id(charge.destination, Direction::kIngress)].add(bytes);
    for (const BacklogDebt::Cap& cap : caps) bytes_[cap.id % bytes_.size()].add(bytes);
  }

  // Says that waiting packets have come under a cap, as their address has changed group.
  void note_joined(CapId cap) {
    const std::scoped_lock lock(mutex_);
    joined_.insert(cap);
  }
  [[nodiscard]] std::set<CapId> take_joined() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(joined_, {});
  }

  void set_oldest(Instant sent_at) { oldest_.update(sent_at); }

  // Some caps share a count.
  [[nodiscard]] std::int64_t bytes(CapId cap) const { return bytes_[cap % bytes_.size()].get(); }

  // Of the packets that are charged to the slot itself, and not to one of its ceilings.
  [[nodiscard]] std::int64_t charged(GroupId slot, Direction direction) const {
    return charged_[cap_id(slot, direction)].get();
  }
  [[nodiscard]] bool has_any(GroupId slot) const {
    return charged(slot, Direction::kEgress) != 0 || charged(slot, Direction::kIngress) != 0;
  }

  // kNever unless a packet has waited for longer than a working link takes.
  [[nodiscard]] Instant oldest() const { return oldest_.get(); }

 private:
  alignas(64) Published<Instant> oldest_{kNever};
  alignas(64) std::array<Published<std::int64_t>, 4096> bytes_{};
  CapArray<Published<std::int64_t>> charged_;
  std::mutex mutex_;
  std::set<CapId> joined_;
};

}  // namespace tidegate
