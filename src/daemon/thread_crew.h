#pragma once

#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "slices/crew.h"

namespace tidegate {

// Runs up to 32 jobs on the caller's thread, and wakes helpers only when the first jobs show that it is worth
// their cost. The caller never waits for a helper to wake, only for a job that one has begun.
class ThreadCrew final : public Crew {
 public:
  // Helpers start when they are first needed, with the caller's priority.
  explicit ThreadCrew(std::size_t most_helpers) : most_helpers_(most_helpers) {}
  ~ThreadCrew() override;

  void run(std::size_t count, Job job) override;

 private:
  void share(std::size_t first, std::size_t count, Job job);
  void help(std::size_t helper);
  void work(std::unique_lock<std::mutex>& lock, std::size_t from);

  std::size_t most_helpers_;
  std::vector<std::thread> helpers_;

  std::mutex mutex_;
  std::condition_variable offered_;
  std::condition_variable finished_;
  std::optional<Job> job_;
  std::size_t count_ = 0;
  std::uint32_t untaken_ = 0;  // A bit for each job.
  std::size_t running_ = 0;
  bool stopping_ = false;
};

}  // namespace tidegate
