#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <vector>

namespace tidegate {

// Tells one control thread when memory that it has made unreachable is out of every reader's hands
// (quiescent-state-based reclamation). Neither side ever waits for the other: a slow reader only delays the
// freeing.
class Quiescence {
 public:
  using Disposal = std::function<void()>;

  // One for each thread that reads beside the control thread. It starts offline. Only making and destroying
  // it take a lock.
  class alignas(64) Reader {
   public:
    explicit Reader(Quiescence& quiescence);
    ~Reader();
    Reader(const Reader&) = delete;
    Reader& operator=(const Reader&) = delete;

    // Call it before each batch: the thread keeps nothing that it read before, and may read from now on.
    void quiescent() {
      if (seen_.load(std::memory_order_relaxed) == kOffline) [[unlikely]] {
        come_online();
      }
      seen_.store(quiescence_.epoch_.load(std::memory_order_acquire), std::memory_order_release);
    }

    // Call it before sleeping: the thread reads nothing until its next quiescent().
    void offline() { seen_.store(kOffline, std::memory_order_release); }

   private:
    friend class Quiescence;
    static constexpr std::uint64_t kOffline = UINT64_MAX;

    void come_online();

    Quiescence& quiescence_;
    std::atomic<std::uint64_t> seen_ = kOffline;  // It holds nothing that was retired up to this epoch.
  };

  Quiescence() = default;
  ~Quiescence();  // Its readers must be gone.
  Quiescence(const Quiescence&) = delete;
  Quiescence& operator=(const Quiescence&) = delete;

  // ---- For the control thread.

  // Runs and destroys `dispose` once every reader has been quiescent or offline: now, or in a later
  // reclaim().
  void retire(Disposal dispose);
  void reclaim();
  [[nodiscard]] std::size_t pending() const { return retired_.size(); }

 private:
  struct Retired {
    std::uint64_t epoch;
    Disposal dispose;
  };

  alignas(64) std::atomic<std::uint64_t> epoch_ = 0;
  alignas(64) std::mutex mutex_;  // For readers_.
  std::vector<const Reader*> readers_;
  std::deque<Retired> retired_;
};

// What a table has made unreachable, for its owner to retire.
using Garbage = std::vector<Quiescence::Disposal>;

}  // namespace tidegate
