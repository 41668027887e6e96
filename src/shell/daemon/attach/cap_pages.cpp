#include "daemon/attach/cap_pages.h"

#include <spdlog/spdlog.h>

#include "base/status.h"

namespace tidegate::attach {

CapPages::CapPages(const Program& program) : program_(program), pages_{program.first_page} {}

void CapPages::want(CapId cap) {
  const std::size_t count = std::min(cap / CapPage::kCaps + 1, kCapPages);
  const std::scoped_lock lock(mutex_);
  if (count <= wanted_) return;
  wanted_ = count;
  if (!thread_.joinable()) thread_ = std::jthread(std::bind_front(&CapPages::run, this));
  is_wanted_.notify_one();
}

bool CapPages::is_idle() const {
  const std::scoped_lock lock(mutex_);
  return tried_ == wanted_;
}

// After a refusal, it tries again when yet another page is wanted.
void CapPages::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (is_wanted_.wait(lock, stop, [this] { return tried_ < wanted_; }) && !stop.stop_requested()) {
    const std::size_t index = program_.shared->paged_caps.load() / CapPage::kCaps;
    lock.unlock();
    const absl::StatusOr<std::span<const CapPage>> page = program_.add_page(index);
    if (page.ok()) {
      pages_[index] = *page;
      program_.shared->paged_caps += CapPage::kCaps;
    } else {
      spdlog::error("the daemon has to police the newest groups by itself: {}", message_of(page.status()));
    }
    lock.lock();
    tried_ = page.ok() ? index + 1 : wanted_;
  }
}

}  // namespace tidegate::attach
