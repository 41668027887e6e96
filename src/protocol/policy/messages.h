#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>

#include "base/group.h"
#include "enforce/share.h"
#include "policy/shaper.h"

// What a server and the owner tell each other about caps. Instants are on the clock of whoever has the
// struct.
namespace tidegate {

// A source and a destination, each with a ceiling and a group.
inline constexpr std::size_t kMostCaps = 4;

struct Report {
  CapId cap = 0;
  Demand demand;
  FairnessVersion fairness = kNoFairness;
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

// The server that holds a cap's pool, if the owner does not.
using Host = std::uint16_t;
inline constexpr Host kAtOwner = 0xffff;

// What a pool has measured, for the plan.
struct PoolLoad {
  Demand pooled;  // Of the servers that do not speak for themselves.
  Demand asked;
  Duration round_trip{};
  bool huge_trains = false;
  bool strained = false;  // Packets wait, or have lately been refused.
  bool pressed = false;   // They have waited although the cap has room.
  bool lapsed = false;    // Its host has been without the share for a while.
};

// What the plan tells a pool, besides its share.
struct PoolTerms {
  FairnessVersion version = kNoFairness;
  Fairness fairness;
  Limits limits;
  Share capacity = 0;  // What it can count on getting while the cap has room.
};

// What a host tells an owner that it meets.
struct HostedHolding {
  CapId cap = 0;
  Share share = 0;
  Share owed = 0;
  Instant owed_until = kLongAgo;
  PoolLoad load;
};

struct Advice {
  CapId cap = 0;
  FairnessVersion version = kNoFairness;
  Fairness fairness;
  bool slice_is_all = false;  // The slice is this server's whole part, so it need not ask for excess packets.
  Host host = kAtOwner;
};

// Counts a session's asks, from 1.
using AskId = std::uint64_t;

// A request for a token that pays one or more caps for a packet, or for a run of small ones.
struct Ask {
  struct Part {
    CapId cap = 0;
    std::uint32_t demand = 0;  // Bytes that the slice could not take since the last ask, these included.
    FairnessVersion fairness = kNoFairness;
    MemberKey key = 0;

    // For a host, which does not see the server's reports.
    bool is_reported = false;
    bool has_slice = false;
  };

  absl::InlinedVector<Part, 2> parts;
  std::uint32_t bytes = 0;
  Precedence precedence;
  Duration age{};         // Of a backlog; 0 if it was asked for at once.
  bool in_train = false;  // It came with the packets of the ask before.
};

struct Answer {
  AskId ask = 0;
  Fit fit = Fit::kNoRoom;
  std::uint8_t refuser = 0;  // Which of the ask's parts had no room.
  Instant until = kLongAgo;  // Of a token.
  Duration debt{};         // The pools have paid for it this long after its use, which a new owner must know.
  bool ask_again = false;  // With kNoRoom: the pool is elsewhere.
};

// A token is used up, or never will be.
struct Receipt {
  AskId ask = 0;
  bool used = false;
};

}  // namespace tidegate
