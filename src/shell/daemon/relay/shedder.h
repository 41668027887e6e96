#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "base/time.h"
#include "daemon/relay/shed_filter.h"

namespace tidegate {

// Chooses the packets that a thread will not read, while it is offered more than it can carry. A full socket
// would drop any, and reading one costs nearly half as much as forwarding it. See journal/no-cliff.md.
//
// The addresses of full caps lose theirs first. But an owner finds a cap full only if its packets are read.
// So while those are too few, the *suspects* go next: the addresses that have lately sent the largest parts
// of their caps through this thread. That leaves time to read all of the others.
class Shedder {
 public:
  static constexpr Duration kPeriod = 100ms;

  // What a cap makes of a packet.
  struct Sample {
    ShedKey key;
    double share = 0;  // The packet's length, in seconds of the cap's even share.
    bool is_full = false;
  };

  struct Socket {
    bool is_behind = false;   // See SocketBacklog.
    Duration age{};           // Of the last packet that was read.
    std::uint32_t drops = 0;  // Ever, by the rules or for lack of room.
  };

  // Whether it wants to be told of packets, and reviewed.
  [[nodiscard]] bool is_active() const { return reviewed_at_ != kNever; }
  [[nodiscard]] bool is_due(Instant now) const { return now - kPeriod >= reviewed_at_; }
  void begin(Instant now, const Socket& socket);

  // For each packet that has a cap. Returns whether that has lately been full: once it is shed, its owner no
  // longer says so.
  [[nodiscard]] bool note(Instant now, const Sample& sample);

  // For all packets of a batch, of which so many were dropped unjudged.
  void count(std::size_t read, std::size_t shed);

  // Returns whether the rules have changed.
  [[nodiscard]] bool review(Instant now, const Socket& socket);
  [[nodiscard]] std::span<const ShedRule> rules() const { return rules_; }

 private:
  struct Source {
    double packets = 0;  // In this period. All three include those that its rule has dropped.
    double rate = 0;     // Packets a second, lately.
    double shares = 0;   // The sum of its samples', which fades.
    double weight = 1;   // The packets that each one that is read stands for.
    Instant full_until = kLongAgo;
  };

  void follow_budget(Duration span, const Socket& socket);
  void follow_sources(Instant now, Duration span, double offered);
  [[nodiscard]] std::vector<ShedRule> choose_rules(Instant now, double offered) const;

  absl::flat_hash_map<ShedKey, Source> sources_;
  std::vector<ShedRule> rules_;
  double budget_ = 0;  // The packets a second that the thread is to read.
  double growth_ = 0;  // Of that, in the next period in which it keeps up.
  Instant needed_at_ = kLongAgo;

  Instant reviewed_at_ = kNever;
  Socket socket_;  // As of then. The rest is since then.
  double read_ = 0;
  double shed_ = 0;
  double filtered_ = 0;  // An estimate, by the weights.
};

}  // namespace tidegate
