#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>

#include "base/group.h"
#include "enforce/share.h"
#include "policy/address_list.h"
#include "policy/shaper.h"

// What a server and the owner tell each other about caps. Instants are on the clock of whoever has the
// struct.
namespace tidegate {

// A source and a destination, each with a ceiling and a group.
inline constexpr std::size_t kMostCaps = 4;

// Tells a server's processes apart. Zero for one that has never had a backlog, and for those of 0.4.0.
using ProcessMark = std::uint32_t;

// What a reserve stands for, so that it can follow the cap once its server is lost. All zero from 0.5.0.
struct QueuedBytes {
  float most = 0;  // With what the queue may take in before the next report.
  float seen = 0;
  bool is_stalled = false;  // Otherwise the queue moves, and has probably emptied soon after such a loss.

  bool operator==(const QueuedBytes&) const = default;
};

// What the owner is to keep unused of a cap, because its packets wait in a server's kernel. See QueuedCaps.
struct QueueReserve {
  Share now = 0;
  Share if_silent = 0;
  ProcessMark process = 0;  // Zero if the shares are.
  QueuedBytes bytes;        // For `if_silent`.

  bool operator==(const QueueReserve&) const = default;
};

struct Report {
  CapId cap = 0;
  Demand demand;
  FairnessVersion fairness = kNoFairness;
  QueueReserve reserve;
};

// What a server tells an owner that it meets, about a cap that is not simply on the default slice.
struct Holding {
  Report report;
  bool has_own_slice = false;
  Share slice = 0;
  Share owed = 0;  // Given up, and not free until `owed_until`.
  Instant owed_until = kLongAgo;
  Instant tokens_paid_by = kLongAgo;  // By an earlier owner's pool.
};

struct Advice {
  CapId cap = 0;
  FairnessVersion version = kNoFairness;
  Fairness fairness;
  bool slice_is_all = false;  // The slice is this server's whole part, so it need not ask for excess packets.
};

// Counts a session's asks, from 1.
using AskId = std::uint64_t;

// A request for a token that pays one or more caps for a packet, or for a run of small ones.
struct Ask {
  struct Part {
    CapId cap = 0;
    std::uint32_t demand = 0;  // Bytes that the slice could not take since the last ask, these included.
    FairnessVersion fairness = kNoFairness;
  };

  absl::InlinedVector<Part, 2> parts;
  std::uint32_t bytes = 0;
  Precedence precedence;
  bool after_stall = false;  // Its server has just stalled, so packets that came apart may be read together.
  Duration age{};            // Of a backlog; 0 if it was asked for at once.
  bool in_train = false;     // It came with the packets of the ask before.
  bool holds_slice = false;  // Its packets keep a place at the slice of a full, smooth cap meanwhile.
  bool is_partial = false;   // Its packets need another shard's token too.
  Instant due = kNever;      // At the owner, had nothing held it up on the way.
};

struct Answer {
  AskId ask = 0;
  Fit fit = Fit::kNoRoom;
  std::uint8_t refuser = 0;  // Which of the ask's parts had no room.
  bool is_urgent = false;    // The token must not wait for a datagram to ride on. Servers are not told.
  Instant until = kLongAgo;  // Of a token.
  Duration debt{};  // The pools have paid for it this long after its use, which a new owner must know.
  // A partial ask's token lives this much longer than `until`, as it may have to wait for the others.
  std::chrono::milliseconds extension{};
};

// A token is used up, or never will be. For a partial ask, it may come before the answer.
struct Receipt {
  AskId ask = 0;
  bool used = false;
  std::uint32_t left =
      0;  // Bytes of a used one that paid for nothing, as some packets of its run were dropped.
};

}  // namespace tidegate
