#include "session/threads/mailbox.h"

namespace tidegate {

void ShardMailbox::post(Instant now, Content content) {
  std::unique_lock lock(mutex_);
  letters_.push_back({now, std::move(content)});
  if (letters_.size() > 1) return;
  waiting_since_.set(letters_.front().posted);
  const SliceThreadId reader = thread();
  lock.unlock();
  if (host_ != nullptr) host_->wake_thread(reader);
}

std::vector<ShardMailbox::Letter> ShardMailbox::take() {
  const std::scoped_lock lock(mutex_);
  waiting_since_.set(kNever);
  return std::exchange(letters_, {});
}

// Under the lock, so that a letter either wakes the new thread, or is there when this does.
void ShardMailbox::pass_to(SliceThreadId thread) {
  {
    const std::scoped_lock lock(mutex_);
    thread_.store(thread, std::memory_order_release);
  }
  if (host_ != nullptr) host_->wake_thread(thread);
}

}  // namespace tidegate
