#pragma once

#include <algorithm>
#include <array>
#include <boost/dynamic_bitset.hpp>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/region.h"
#include "police/terms.h"
#include "slices/link.h"
#include "slices/stats.h"

namespace tidegate {

inline constexpr std::size_t kShards = 8;
[[nodiscard]] constexpr std::size_t shard_of(CapId cap) { return cap % kShards; }

// What different threads write lies this far apart.
inline constexpr std::size_t kCacheLinePair = 128;

// Numbers the open accounts closely, so that a set of them is small however many caps are quiet. The number
// of a closed account is used again, and shard_of() holds for it as for its cap.
using AccountNumber = std::uint32_t;
using AccountSet = boost::dynamic_bitset<>;

inline void insert(AccountSet& accounts, AccountNumber number) {
  if (number >= accounts.size()) accounts.resize(number + 1);
  accounts.set(number);
}

inline void merge(AccountSet& accounts, AccountSet& more) {
  const std::size_t size = std::max(accounts.size(), more.size());
  accounts.resize(size);
  more.resize(size);
  accounts |= more;
}

// What the owner knows of one server.
struct Peer {
  enum class State : std::uint8_t {
    kUnknown,   // It may hold anything.
    kGreeting,  // It is listing what it holds. Until it is done, it is charged as before.
    kLive,
    kGone,  // Proved to have no lease, or stopped.
  };

  State state = State::kUnknown;
  bool in_roster = false;
  bool overdue = false;  // Live, but not answering.
  bool welcomed = false;
  bool has_news = false;  // Its link is waiting to be flushed.
  NodeId route;           // Where its last message came from.
  Share default_slice = 0;

  std::int64_t session = 0;
  std::optional<Link> link;
  std::vector<Holding> greeting;
  AccountSet may_hold;  // True at least where the account lists it as a holder.
  Instant greeted_at = kLongAgo;
  Instant lease_ended_by = kLongAgo;  // Once it is gone.
  Instant void_through = kLongAgo;    // Sessions offered by then belong to a lease that is over.
  Instant wake_at = kNever;
  Instant overdue_since = kNever;
  Instant shaky_until = kLongAgo;

  // The server's clock read at least `clock_seen` at `clock_seen_at`.
  Instant clock_seen;
  Instant clock_seen_at;

  [[nodiscard]] bool answering() const { return state == State::kLive && welcomed && !overdue; }

  // Whether tokens reach it soon enough to be worth their cost.
  [[nodiscard]] bool prompt() const { return link->slow_round_trip() < kLongestTokenRoundTrip; }

  // Tokens count against the cap until they expire, so they live no longer than it takes to reach a busy
  // server.
  [[nodiscard]] Duration token_life() const { return (link ? link->slow_round_trip() : 0s) + 6ms; }

  // Whether a share given to it may well be stranded.
  [[nodiscard]] bool shaky(Instant now) const { return now < shaky_until || !prompt(); }

  // A time on the server's clock that comes no later than `time` on this one.
  [[nodiscard]] Instant no_later_than(Instant time) const {
    return clock_seen + at_most(time - clock_seen_at);
  }
};

// The servers as every cap's account sees them, and its way to reach them.
class Peers {
 public:
  Peers(const Region& region, SliceServiceStats& stats);

  [[nodiscard]] const std::vector<std::uint16_t>& roster() const { return roster_; }
  [[nodiscard]] bool knows(std::uint32_t server) const {
    return server < by_index_.size() && by_index_[server].in_roster;
  }
  void add(std::uint16_t server);
  void remove(std::uint16_t server);

  Peer& operator[](std::uint16_t server) { return by_index_[server]; }
  const Peer& operator[](std::uint16_t server) const { return by_index_[server]; }

  // These three write only to the mail of the cap's shard. Call post() before any session changes.
  void grant(Instant now, std::uint16_t server, CapId cap, Terms terms, Instant since, Reply reply,
             Instant due = kLongAgo);
  void give_tokens(Instant now, std::uint16_t server, CapId cap, const Tokens& tokens, bool vital = false);
  void note_holder(std::uint16_t server, AccountNumber account) {
    mail_[shard_of(account)].holders.emplace_back(server, account);
  }
  void post();

  SliceBatch& batch(std::uint16_t server, Instant due = kLongAgo);

  [[nodiscard]] bool has_news() const { return !news_.empty(); }

  // The servers that were given something since the last call.
  [[nodiscard]] std::vector<std::uint16_t> take_news();

  Share even = 0;
  Share default_slice = 0;
  Share alone = 0;
  Instant known_since = kNever;      // Before this, shares may have been in use that the ledgers never saw.
  Instant vouched_since = kNever;    // Nobody was headless from this time...
  Instant vouched_until = kLongAgo;  // ...to this one.

 private:
  template <typename Entry>
  struct Letter {
    std::uint16_t server = 0;
    Instant due;
    Entry entry;
    bool vital = false;  // Its loss would be a large part of a second's cap.
  };
  struct alignas(kCacheLinePair) Mail {
    std::vector<Letter<GrantEntry>> grants;
    std::vector<Letter<TokensEntry>> tokens;
    std::vector<std::pair<std::uint16_t, AccountNumber>> holders;
  };

  std::array<Mail, kShards> mail_;
  std::vector<Peer> by_index_;  // By server index.
  std::vector<std::uint16_t> roster_;
  std::vector<std::uint16_t> news_;
  SliceServiceStats& stats_;
};

}  // namespace tidegate
