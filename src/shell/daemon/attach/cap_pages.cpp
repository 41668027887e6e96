#include "daemon/attach/cap_pages.h"

#include <spdlog/spdlog.h>

#include <cstring>

#include "base/status.h"

namespace tidegate::attach {

CapPages::CapPages(const Program& program) : program_(program), pages_{program.first_pages} {}

void CapPages::want(CapId cap) {
  const std::size_t count = std::min(cap / kPageCaps + 1, kMostPages);
  const std::scoped_lock lock(mutex_);
  if (count <= wanted_) return;
  wanted_ = count;
  if (!thread_.joinable()) thread_ = std::jthread(std::bind_front(&CapPages::run, this));
  is_wanted_.notify_one();
}

// Only this thread writes the terms and the usage. Others write a bucket only once its lane has opened.
bool CapPages::take_up() {
  const std::scoped_lock lock(mutex_);
  for (CapId first = program_.shared->paged_caps; first < made_ * kPageCaps; first += kPageCaps) {
    Pages& pages = pages_[first / kPageCaps];
    const auto replace = [&](void* own, auto& part, bool has_content) {
      const std::span bytes = std::as_writable_bytes(std::span(part));
      if (has_content) std::memcpy(bytes.data(), own, bytes.size());
      map_over(own, *pages.map, pages.items.data(), bytes);
    };
    replace(buckets_ + first, pages.lanes().buckets, /*has_content=*/false);
    replace(terms_ + first, pages.lanes().terms, /*has_content=*/true);
    replace(&usage_[first], pages.usage(), /*has_content=*/true);
    pages.map.reset();
    program_.shared->paged_caps = first + kPageCaps;
  }
  return tried_ == wanted_;
}

// After a refusal, it tries again when yet another page is wanted.
void CapPages::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (is_wanted_.wait(lock, stop, [this] { return tried_ < wanted_; }) && !stop.stop_requested()) {
    lock.unlock();
    const absl::StatusOr<Pages> pages = program_.add_pages(made_);
    if (!pages.ok())
      spdlog::error("the daemon has to police the newest groups by itself: {}", message_of(pages.status()));
    lock.lock();
    if (pages.ok()) pages_[made_++] = *pages;
    tried_ = pages.ok() ? made_ : wanted_;
  }
}

}  // namespace tidegate::attach
