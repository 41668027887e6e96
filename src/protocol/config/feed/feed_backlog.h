#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <span>

#include "base/time.h"
#include "config/feed/delta_log.h"

namespace tidegate {

// How far the servers are behind one replica's log, in DeltaLog's units of work, and whether they can take
// more. They may be behind by a *window*: what they have applied in the last moments, plus a small allowance.
// The window thus follows the speed of their links and processors, and always takes about as long to apply.
class FeedBacklog {
 public:
  struct Server {
    std::uint16_t index = 0;
    ConfigVersion version = 0;
    bool leased = false;
  };

  explicit FeedBacklog(const DeltaLog& log) : log_(log) {}

  // `servers` are those whose heartbeats arrive.
  void observe(Instant now, std::span<const Server> servers);

  // Whether the fleet would be within its window with `coming` more work in the log. The fleet is every
  // server that has a lease, and at least half of all that are heard.
  [[nodiscard]] bool has_room(std::uint64_t coming) const;

  // Whether the fleet has applied the version, or is about to.
  [[nodiscard]] bool is_within_reach(ConfigVersion version) const;

  // Whether any server is more than a window behind, unless it has long ceased to make progress.
  [[nodiscard]] bool has_straggler() const;

 private:
  // The work that the last of some servers has applied, over time.
  class Progress {
   public:
    void note(Instant now, std::uint64_t done, bool is_idle);
    [[nodiscard]] std::uint64_t done() const { return samples_.empty() ? 0 : samples_.back().done; }
    [[nodiscard]] std::uint64_t window() const;

   private:
    struct Sample {
      Instant at;
      std::uint64_t done = 0;
    };

    std::deque<Sample> samples_;
    std::uint64_t done_lately_ = 0;
  };

  struct LastAdvance {
    ConfigVersion version = 0;
    Instant at;
  };

  const DeltaLog& log_;
  Progress fleet_;
  Progress slowest_;
  absl::flat_hash_map<std::uint16_t, LastAdvance> catching_up_;  // Servers that are behind and have no lease.
};

}  // namespace tidegate
