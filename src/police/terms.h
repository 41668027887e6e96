#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>

#include "base/group.h"
#include "base/time.h"
#include "police/demand.h"
#include "police/share.h"

namespace tidegate {

// No packet waits longer than this, unless a token desk lets it wait that much more, to bridge the pauses
// between large trains. The promise is 300 ms; the rest is for late timers.
inline constexpr Duration kLongestHold = 270ms;
inline constexpr Duration kTrainHold = 20ms;
inline constexpr Duration kLongestTokenHold = kLongestHold + kTrainHold;

// A packet paid for with a token leaves within this of the token's expiry, or is cancelled.
inline constexpr Duration kTokenSendTime = 2ms;

// Spending tokens leaves the owner a debt, which it has paid this long after the last of them is used.
inline constexpr Duration kLongestTokenDebt = 350ms;

// How hard a cap is pressed, as its owner sees it. It sets how deep a server lets bursts go, how exactly it
// reports demand, and whether it asks for tokens.
enum class Regime : std::uint8_t {
  kQuiet,  // The default slice: the owner keeps nothing about this server and cap.
  kRoomy,  // There is plenty for everyone.
  kTight,  // Demand fits, without much to spare.
  kFull,   // Demand is about the cap, where a small error in a slice is a loss.
  kOver,   // Demand is well over the cap.
};

// What the owner tells a server about one cap.
struct Terms {
  Share slice = 0;
  Regime regime = Regime::kQuiet;
  Duration patience = kLongestHold;  // How long a packet may wait.
  float load = 0;                    // Demand over the cap, on a full one.
  Share overdraft = 0;               // Loose mode only, outside the ledger.
  Instant overdraft_until = kLongAgo;
  Duration lag{};  // How much longer than `patience` the cap's queues have lately been.
};

// Whether a slice is a default one, and worth only a few packets a second. Like a server without a slice, its
// holder then reports demand only with its asks for tokens, and does not report silence.
[[nodiscard]] constexpr bool is_tiny_default(Regime regime, Share slice, Rate cap) {
  return regime == Regime::kQuiet && bytes_per_second(slice, cap) < 6000;
}

// Numbers a server's held packets in order of arrival.
using HoldSerial = std::uint64_t;

// A request for tokens: one-off permission to send packets that wait now.
struct Ask {
  absl::InlinedVector<std::uint32_t, 4> lengths;  // Oldest first. Empty if nothing is asked.
  HoldSerial last = 0;
  Duration life{};  // How much longer the oldest will wait.

  // A joint ask is for packets between two caps, and its tokens pay both.
  CapId with = 0;
  absl::InlinedVector<HoldSerial, 1> places;  // Of each of its packets.

  // An ask fits a datagram. If more packets wait, it is for the newest: one that always went on from the
  // oldest would fall behind, until it named only packets about to be dropped.
  [[nodiscard]] std::uint32_t first_of(std::uint32_t waiting) const {
    return waiting - std::min(waiting, with == 0 ? 320U : 160U);
  }

  // The owner judges an ask by its oldest packet, so one that is about to be dropped is left out.
  void add(HoldSerial place, std::uint32_t length, Duration life_left) {
    if (life_left < 8ms) return;
    if (lengths.empty()) life = life_left;
    lengths.push_back(length);
    last = place;
    if (with != 0) places.push_back(place);
  }
};

// The answer to one or more asks.
struct Tokens {
  std::uint32_t bytes = 0;
  Duration wait{};                 // Not to be used sooner.
  Instant until;                   // On the server's clock.
  Duration debt{};                 // For how long the owner is paying for them, which a new owner must know.
  float load = 0;                  // As in Terms.
  HoldSerial refused_through = 0;  // No tokens will come for this packet or older ones.

  // Joint tokens pay this other cap too, for the one packet at `place`.
  CapId with = 0;
  HoldSerial place = 0;
  float other_load = 0;
};

// What a server tells the owner about one cap.
struct Report {
  CapId cap = 0;
  Demand demand;
  double change = 0;  // In the rate, since the last report. It tells the sender how long the news can wait.
  Ask ask;
  std::uint32_t late_bytes = 0;  // Paid for with tokens, but sent after those had expired.
  bool bridged = false;          // It is too dense for the joint tokens that pay for it meanwhile.
  bool coupled = false;          // Much of this traffic is short at another full cap as well.
};

// What a server tells an owner that it meets, about one cap that is not simply on the default slice.
struct Holding {
  CapId cap = 0;
  Terms terms;
  Demand demand;
  Share owed = 0;  // Given up, or lent by an earlier owner as tokens, and not free until `owed_until`.
  Instant owed_until = kLongAgo;
};

}  // namespace tidegate
