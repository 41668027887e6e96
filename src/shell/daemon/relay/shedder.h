#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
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
  [[nodiscard]] bool is_due(Instant now, Duration age) const {
    return now - kPeriod >= reviewed_at_ && now - age - kPeriod / 2 >= samples_from();
  }
  void begin(Instant now, const Socket& socket);

  // For how many packets one stands that came at that time: itself, and those that its rule has dropped.
  [[nodiscard]] double weight_of(Instant came_at, ShedKey destination, ShedKey source) const;

  // For each packet that is read. Returns whether its cap has lately been full: once that is shed, its owner
  // no longer says so.
  [[nodiscard]] bool note(Instant now, Duration age, double weight, const std::optional<Sample>& sample);
  void count_unjudged(std::size_t packets) { shed_ += static_cast<double>(packets); }

  // Returns whether the rules have changed. It then waits to hear since when the kernel has had them.
  [[nodiscard]] bool review(Instant now, const Socket& socket);
  [[nodiscard]] std::span<const ShedRule> rules() const { return rules_; }
  void set_rules_since(Instant time) { rules_since_ = time; }

 private:
  struct Source {
    double packets = 0;  // In this period. All three include those that its rule has dropped.
    double rate = 0;     // Packets a second, lately.
    double shares = 0;   // The sum of its samples', which fades.
    Instant full_until = kLongAgo;
  };

  // A packet shows its source's rate only if it has come through the present rules.
  [[nodiscard]] Instant samples_from() const { return std::max(read_up_to_, rules_since_); }
  void follow_budget(Duration span, const Socket& socket);
  void follow_sources(Instant now, Duration span, double offered);
  [[nodiscard]] std::vector<ShedRule> choose_rules(Instant now, double offered) const;

  absl::flat_hash_map<ShedKey, Source> sources_;
  std::vector<ShedRule> rules_;
  absl::flat_hash_map<ShedKey, double> weights_;       // By those rules,
  absl::flat_hash_map<ShedKey, double> last_weights_;  // and by the ones before.
  double budget_ = 0;                                  // The packets a second that the thread is to read.
  double growth_ = 0;                                  // Of that, in the next period in which it keeps up.
  Instant needed_at_ = kLongAgo;
  Instant rules_since_ = kLongAgo;

  Instant reviewed_at_ = kNever;
  Instant read_up_to_;  // These two are as of then, and the rest is since then.
  Socket socket_;
  double read_ = 0;
  double shed_ = 0;
  double samples_ = 0;
  double filtered_ = 0;  // Beside those, by their weights.
};

}  // namespace tidegate
