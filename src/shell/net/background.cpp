#include "net/background.h"

#include <pthread.h>

#include <condition_variable>
#include <csignal>
#include <mutex>
#include <system_error>

namespace tidegate {
namespace {

constexpr Duration kHangsAfter = 100ms;

std::thread try_thread(std::function<void()> job) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  std::thread thread;
  try {
    thread = std::thread(std::move(job));
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
  }
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return thread;
}

}  // namespace

void try_in_background(std::function<void()> job) {
  if (std::thread thread = try_thread(std::move(job)); thread.joinable()) thread.detach();
}

struct DiskErrands::Shared {
  void serve() {
    for (std::unique_lock lock(mutex); !is_closed; changed.wait(lock, [this] { return job || is_closed; })) {
      if (!job) continue;
      lock.unlock();
      try {
        job();
      } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the next job tries again.
      }
      lock.lock();
      job = nullptr;
      changed.notify_all();
    }
  }

  std::mutex mutex;
  std::condition_variable changed;
  std::function<void()> job;  // Until it has ended.
  bool is_closed = false;
};

DiskErrands::DiskErrands()
    : shared_(std::make_shared<Shared>()), thread_(try_thread(std::bind_front(&Shared::serve, shared_))) {}

DiskErrands::~DiskErrands() {
  if (!thread_.joinable()) return;
  std::unique_lock lock(shared_->mutex);
  const bool is_idle = shared_->changed.wait_for(lock, kHangsAfter, [this] { return !shared_->job; });
  shared_->is_closed = true;
  lock.unlock();
  shared_->changed.notify_all();
  is_idle ? thread_.join() : thread_.detach();
}

bool DiskErrands::run(std::function<void()> job, Duration patience) {
  if (!thread_.joinable()) {
    job();
    return true;
  }
  std::unique_lock lock(shared_->mutex);
  if (shared_->job) return false;
  shared_->job = std::move(job);
  shared_->changed.notify_all();
  return patience > 0s && shared_->changed.wait_for(lock, patience, [this] { return !shared_->job; });
}

}  // namespace tidegate
