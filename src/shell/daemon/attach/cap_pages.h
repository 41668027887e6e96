#pragma once

#include <array>
#include <condition_variable>
#include <mutex>
#include <span>
#include <thread>

#include "daemon/attach/program.h"

namespace tidegate::attach {

// Gives the cores memory for more caps as the region gets them. A thread does that, as the kernel takes tens
// of milliseconds for each page. Until a cap has its page, its packets go to the daemon.
class CapPages {
 public:
  explicit CapPages(const Program& program);

  // Asks for all pages up to that of `cap`.
  void want(CapId cap);

  // Whether it has them, or has been refused them.
  [[nodiscard]] bool is_idle() const;

  // The page of each core. Empty if there is none yet.
  [[nodiscard]] std::span<const CapPage> of(CapId cap) const {
    return cap < program_.shared->paged_caps.load() ? pages_[cap / CapPage::kCaps]
                                                    : std::span<const CapPage>();
  }

 private:
  void run(const std::stop_token& stop);

  const Program& program_;
  std::array<std::span<const CapPage>, kCapPages> pages_;

  mutable std::mutex mutex_;
  std::condition_variable_any is_wanted_;
  std::size_t wanted_ = 1;
  std::size_t tried_ = 1;
  std::jthread thread_;  // It starts with the first wish, by when the process has blocked its signals.
};

}  // namespace tidegate::attach
