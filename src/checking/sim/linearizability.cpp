// Sweeps the history in time order, keeping every way in which it can be explained so far. A call takes
// effect as late as it can: when its own answer, or another's, forces it to.
#include "sim/linearizability.h"

#include <absl/container/btree_set.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <bit>
#include <compare>
#include <vector>

#include "base/check.h"

namespace tidegate::sim {
namespace {

struct Explanation {
  std::uint64_t value = 0;
  std::uint64_t applied = 0;  // The seats of the open calls that have taken effect.

  auto operator<=>(const Explanation&) const = default;
};

struct Edge {
  TrueTime time;
  bool is_answer;  // Sorts after the sendings of the same instant, so that such calls overlap.
  std::size_t call;

  auto operator<=>(const Edge&) const = default;
};

// The register's value after the call, or nothing if the call's answer does not fit `value`.
std::optional<std::uint64_t> apply(const Call& call, std::uint64_t value) {
  switch (call.kind) {
    case Call::Kind::kRead:
      return value == call.value ? std::optional(value) : std::nullopt;
    case Call::Kind::kSwap:
      return value == call.expected ? std::optional(call.value) : std::nullopt;
    case Call::Kind::kRefusedSwap:
      return value != call.expected ? std::optional(value) : std::nullopt;
    case Call::Kind::kWrite:
      break;
  }
  return call.value;
}

class Sweep {
 public:
  explicit Sweep(std::uint64_t initial_value) : explanations_{{initial_value, 0}} {}

  // Returns the call's seat, as a mask with one bit.
  std::uint64_t open(const Call& call) {
    check(~open_ != 0, "at most 64 calls are open at once");
    const int seat = std::countr_one(open_);
    seated_[seat] = &call;
    open_ |= std::uint64_t{1} << seat;
    return std::uint64_t{1} << seat;
  }

  // False if no explanation is left.
  bool close(std::uint64_t seat) {
    absl::btree_set<Explanation> seen = std::exchange(explanations_, {});
    std::vector<Explanation> frontier(seen.begin(), seen.end());
    while (!frontier.empty()) {
      const Explanation next = frontier.back();
      frontier.pop_back();
      if ((next.applied & seat) != 0) {
        explanations_.insert({next.value, next.applied & ~seat});
      } else {
        extend(next, seen, frontier);
      }
    }
    open_ &= ~seat;
    return !explanations_.empty();
  }

 private:
  void extend(Explanation from, absl::btree_set<Explanation>& seen,
              std::vector<Explanation>& frontier) const {
    for (std::uint64_t waiting = open_ & ~from.applied; waiting != 0; waiting &= waiting - 1) {
      const int seat = std::countr_zero(waiting);
      const std::optional<std::uint64_t> value = apply(*seated_[seat], from.value);
      if (!value) continue;
      const Explanation longer{*value, from.applied | std::uint64_t{1} << seat};
      if (seen.insert(longer).second) frontier.push_back(longer);
    }
  }

  absl::btree_set<Explanation> explanations_;
  std::array<const Call*, 64> seated_{};
  std::uint64_t open_ = 0;
};

std::vector<Edge> edges_of(std::span<const Call> history) {
  std::vector<Edge> edges;
  for (std::size_t i = 0; i < history.size(); ++i) {
    edges.push_back({history[i].sent, false, i});
    if (history[i].answered != kForever) edges.push_back({history[i].answered, true, i});
  }
  std::ranges::sort(edges);
  return edges;
}

}  // namespace

std::string to_string(const Call& call) {
  constexpr std::array kNames{"read", "write", "swap", "refused swap"};
  const bool conditional = call.kind == Call::Kind::kSwap || call.kind == Call::Kind::kRefusedSwap;
  return fmt::format("{} of {}{}, sent at {:.6f} s and answered at {:.6f} s",
                     kNames[static_cast<std::size_t>(call.kind)], call.value,
                     conditional ? fmt::format(" for {}", call.expected) : "", to_seconds(call.sent),
                     to_seconds(call.answered));
}

std::optional<Call> find_unexplained_call(std::uint64_t initial_value, std::span<const Call> history) {
  Sweep sweep(initial_value);
  std::vector<std::uint64_t> seats(history.size());
  for (const Edge& edge : edges_of(history)) {
    if (!edge.is_answer) {
      seats[edge.call] = sweep.open(history[edge.call]);
    } else if (!sweep.close(seats[edge.call])) {
      return history[edge.call];
    }
  }
  return std::nullopt;
}

}  // namespace tidegate::sim
