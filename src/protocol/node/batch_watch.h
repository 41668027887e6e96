#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <vector>

namespace tidegate {

// Tells the control thread when the batches that workers had in hand at one moment have all been counted.
class BatchWatch {
 public:
  // The worker keeps the count odd during each batch.
  void add_worker(const std::atomic<std::uint64_t>& batches) { workers_.push_back({&batches}); }

  void note_batches() {
    for (Watched& worker : workers_) worker.seen = worker.batches->load();
  }

  [[nodiscard]] bool have_ended() const {
    return std::ranges::none_of(workers_, [](const Watched& worker) {
      return worker.seen % 2 == 1 && worker.batches->load() == worker.seen;
    });
  }

 private:
  struct Watched {
    const std::atomic<std::uint64_t>* batches;
    std::uint64_t seen = 0;
  };

  std::vector<Watched> workers_;
};

}  // namespace tidegate
