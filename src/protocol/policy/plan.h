#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "policy/evenness.h"
#include "policy/shaper.h"

namespace tidegate {

// How well a server can be reached.
enum class Reach : std::uint8_t {
  kNear,
  kShaky,   // It was silent lately, so a slice might well be stranded on it.
  kFar,     // Tokens cannot reach it, so only a slice helps.
  kSilent,  // What it holds is stranded.
};

// One server's part in a cap.
struct Claim {
  Demand demand;
  Share slice = 0;
  bool has_own_slice = false;  // Rather than the default one.
  Reach reach = Reach::kNear;
  bool surges = false;         // Its demand has only just leapt, and may be a pulse.
  bool flaps = false;          // The server keeps falling silent.
  bool may_hop = false;        // It is young and has no slice, on a cap whose flows keep moving on.
  bool awaits_slice = false;   // The last plan gave it one, which the pool may still be paying for.
  bool is_live = false;        // Its flow has lasted for a while, and has lately asked or risen.
  bool has_lulls = false;      // Its cap is only just full, so by chance it often offers less than its part.
  bool has_new_slice = false;  // One that has had no time to save anything.
  bool is_alone = false;  // It is thin or TCP, but no other server has traffic, and it pays no other cap.
  Duration round_trip{};  // With `frame_wait`.
  Duration frame_wait{};  // In a large region, each step of a slice's move waits this long. Tokens do not.
  double passing = 1;     // The part of its demand that the cap has lately had room for.

  [[nodiscard]] bool is_steady() const { return !surges && !flaps; }

  // Whether its reports count as the cap's demand. Otherwise its asks do.
  [[nodiscard]] bool demand_is_reported(double cap) const;  // In bytes a second.
};

// All that a plan depends on.
struct Situation {
  Rate cap;
  std::span<const Claim> claims;
  Demand pooled;       // Of the servers that do not speak for themselves.
  Demand asked;        // Of the pool, by any server.
  Share capacity = 0;  // All but what is stranded.
  Share pool = 0;
  Share overdraft = 0;  // The pool has this besides.
  Share unclaimed = 0;  // The default slices of servers without a claim.
  Share default_slice = 0;
  Share least_slice = 0;     // The default slice while those stand, and otherwise 0.
  Share largest_slice = 0;   // That a server can use.
  Duration round_trip{};     // To the servers that ask.
  Duration pool_tied_for{};  // By tokens that may be lost. What is cut from it comes free only after that.
  Evenness evenness;         // Of the asks.
  double churn = 0;          // Seconds of the cap that may now be lost to moving shares that are in use.
  bool pooled_is_remnant = false;  // A reported flow was taken out of `pooled`, and nobody has asked since.
  bool huge_trains = false;
  bool swamped =
      false;  // The pool is asked for more than its planned share, and packets wait or are refused.
  bool has_light = false;           // An address under the fair rate has lately asked the pool.
  bool was_pressed_lately = false;  // Packets have waited for the pool, though the cap had room.
  bool was_full_lately = false;
  bool was_full = false;
  bool may_be_full = false;  // The load has been high for long enough.
};

struct Plan {
  struct Slice {
    Share share = 0;
    bool is_all = false;  // See Advice.
  };

  std::vector<Slice> slices;  // For each claim. The pool is to have the rest.
  bool needs_defaults = false;
  double load = 0;         // Demand over capacity.
  bool is_loaded = false;  // To about the cap.
  double churn = 0;        // What it uses of that allowance.
  Fairness fairness;
  Limits pool;
};

// Divides one cap. It only proposes: whatever it says, the ledger keeps the cap.
[[nodiscard]] Plan plan(const Situation& situation);

using Planner = Plan (*)(const Situation&);

}  // namespace tidegate
