#pragma once

#include <array>
#include <condition_variable>
#include <mutex>
#include <span>
#include <thread>

#include "base/cap_array.h"
#include "daemon/attach/program.h"

namespace tidegate::attach {

// Gives the kernel memory for more caps as the region gets them. A thread makes the pages, as that takes tens
// of milliseconds. The control thread then puts them in the place of its own memory. Until then, a cap has no
// lane, and its packets go to the daemon.
class CapPages {
 public:
  explicit CapPages(const Program& program);

  // ---- The control thread

  // These name the daemon's arrays, over which the pages will be mapped. Call both before take_up().
  void share(Bucket* buckets) { buckets_ = buckets; }
  void share(LaneTerms* terms) { terms_ = terms; }

  // Asks for all pages up to those of `cap`.
  void want(CapId cap);

  // Puts the pages that have been made to use. Returns true unless more are still being made.
  bool take_up();

  // For any cap. It outlives the daemon once the cap has its pages.
  [[nodiscard]] CapUsage& usage(CapId cap) const { return usage_[cap]; }

  // ---- Any thread

  // By PageItem. Empty if the cap has no pages yet.
  [[nodiscard]] std::span<const CapPage> of(CapId cap) const {
    return cap < program_.shared->paged_caps.load() ? pages_[cap / kPageCaps].items : std::span<CapPage>();
  }

  // For a cap that the kernel has named.
  [[nodiscard]] CapState& state(CapId cap) const {
    return cap == 0 ? program_.shared->unknown_cap : pages_[cap / kPageCaps].lanes().states[cap % kPageCaps];
  }

  // The group's cap if this is a ceiling that has its pages, or 0.
  [[nodiscard]] CapId parent_of(CapId cap) const {
    const GroupId parent =
        of(cap).empty() ? kNoGroup : pages_[cap / kPageCaps].lanes().terms[cap % kPageCaps].parent.get();
    return parent == kNoGroup ? 0 : cap_id(parent, direction_of(cap));
  }

 private:
  void run(const std::stop_token& stop);

  const Program& program_;
  Bucket* buckets_ = nullptr;
  LaneTerms* terms_ = nullptr;
  CapArray<CapUsage> usage_;
  std::array<Pages, kMostPages> pages_;

  std::mutex mutex_;
  std::condition_variable_any is_wanted_;
  std::size_t wanted_ = 1;
  std::size_t tried_ = 1;
  std::size_t made_ = 1;
  std::jthread thread_;  // It starts with the first wish, by when the process has blocked its signals.
};

}  // namespace tidegate::attach
