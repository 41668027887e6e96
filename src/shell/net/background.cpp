#include "net/background.h"

#include <fcntl.h>
#include <poll.h>
#include <pthread.h>

#include <condition_variable>
#include <csignal>
#include <mutex>
#include <system_error>

#include "net/clock.h"

namespace tidegate {
namespace {

constexpr Duration kHangsAfter = 100ms;
constexpr Duration kFirstTryAfter = 4s;
constexpr int kMostJobsLeftForMounts = 32;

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

DiskErrands::~DiskErrands() { end_thread(kHangsAfter); }

void DiskErrands::end_thread(Duration patience) {
  if (!thread_.joinable()) return;
  std::unique_lock lock(shared_->mutex);
  const bool is_idle = shared_->changed.wait_for(lock, patience, [this] { return !shared_->job; });
  shared_->is_closed = true;
  lock.unlock();
  shared_->changed.notify_all();
  is_idle ? thread_.join() : thread_.detach();
}

bool DiskErrands::leave_hung_job() {
  if (const std::lock_guard lock(shared_->mutex); !shared_->job) {
    trouble_.reset();
    return false;
  }
  const Instant now = local_now();
  if (!trouble_)
    trouble_ = {job_began_, job_began_ + kFirstTryAfter,
                Fd(::open("/proc/self/mounts", O_RDONLY | O_CLOEXEC))};
  pollfd change{trouble_->mounts.get(), POLLPRI, 0};
  if (now >= trouble_->next_try) {
    trouble_->next_try = now + (now - trouble_->began);
  } else if (trouble_->jobs_left >= kMostJobsLeftForMounts || ::poll(&change, 1, 0) <= 0) {
    return false;
  }
  DiskErrands other;
  if (!other.thread_.joinable()) return false;  // The next job would hang the caller.
  std::swap(shared_, other.shared_);
  std::swap(thread_, other.thread_);
  other.end_thread(0s);
  ++trouble_->jobs_left;
  return true;
}

bool DiskErrands::run(std::function<void()> job, Duration patience) {
  if (!thread_.joinable()) {
    job();
    return true;
  }
  std::unique_lock lock(shared_->mutex);
  if (shared_->job) return false;
  job_began_ = local_now();
  shared_->job = std::move(job);
  shared_->changed.notify_all();
  return patience > 0s && shared_->changed.wait_for(lock, patience, [this] { return !shared_->job; });
}

}  // namespace tidegate
