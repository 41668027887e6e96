#include "daemon/thread_crew.h"

#include <pthread.h>

#include <bit>

#include "base/check.h"
#include "net/clock.h"

namespace tidegate {
namespace {

// Less work than this is done about as soon without waking anyone.
constexpr Duration kWorthSharing = 400us;

}  // namespace

ThreadCrew::~ThreadCrew() {
  {
    const std::scoped_lock lock(mutex_);
    stopping_ = true;
  }
  offered_.notify_all();
  for (std::thread& helper : helpers_) helper.join();
}

void ThreadCrew::run(std::size_t count, Job job) {
  check(count <= 32, "each job has a bit");
  const Instant start = local_now();
  for (std::size_t done = 0; done < count;) {
    job(done++);
    const std::size_t left = count - done;
    if (most_helpers_ > 0 && left > 1 && (local_now() - start) * left > kWorthSharing * done)
      return share(done, count, job);
  }
}

void ThreadCrew::share(std::size_t first, std::size_t count, Job job) {
  while (helpers_.size() < most_helpers_) helpers_.emplace_back(&ThreadCrew::help, this, helpers_.size() + 1);
  std::unique_lock lock(mutex_);
  job_.emplace(job);
  count_ = count;
  untaken_ = static_cast<std::uint32_t>((std::uint64_t{1} << count) - (std::uint64_t{1} << first));
  offered_.notify_all();
  work(lock, first);
  finished_.wait(lock, [this] { return running_ == 0; });
}

void ThreadCrew::help(std::size_t helper) {
  pthread_setname_np(pthread_self(), "shards");
  std::unique_lock lock(mutex_);
  while (!stopping_) {
    work(lock, count_ * helper / (most_helpers_ + 1));
    if (running_ == 0) finished_.notify_one();
    offered_.wait(lock, [this] { return stopping_ || untaken_ != 0; });
  }
}

// Each thread starts at a place of its own, so that a job tends to find its data in the same core's cache.
void ThreadCrew::work(std::unique_lock<std::mutex>& lock, std::size_t from) {
  while (untaken_ != 0) {
    const std::size_t next = (from + std::countr_zero(std::rotr(untaken_, static_cast<int>(from)))) % 32;
    untaken_ &= ~(1U << next);
    ++running_;
    const Job job = *job_;
    lock.unlock();
    job(next);
    lock.lock();
    --running_;
  }
}

}  // namespace tidegate
