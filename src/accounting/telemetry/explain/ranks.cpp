#include "telemetry/explain/ranks.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "config/state/members.h"
#include "telemetry/lines.h"

namespace tidegate::telemetry {
namespace {

using Holder = wire::Answer::Holder;
using Other = Holder::Other;  // Its serial is 0 for no group.

// What is known of the subject at one rank.
struct Rank {
  Holder logged;
  Other present;

  [[nodiscard]] bool has_changed() const { return logged.serial() != 0 || !logged.moves().empty(); }

  [[nodiscard]] Other holder_before(Second second) const {
    const auto next = std::ranges::lower_bound(logged.moves(), second, {}, &Holder::Move::second);
    return next == logged.moves().end() ? present : next->from();
  }
};

// The subject's group at the start of that second, given that `known` had it at rank `place`.
Other group_before(Second second, std::span<const Rank> ranks, std::size_t place, const Other& known) {
  for (std::size_t i = 0; i < ranks.size(); ++i) {
    Other holder = i == place ? known : ranks[i].holder_before(second);
    if (holder.serial() != 0) return holder;
  }
  return {};
}

std::vector<Holder::Move> felt_moves(std::span<const Rank> ranks, Scope asked) {
  std::vector<Holder::Move> moves;
  for (std::size_t place = 0; place < ranks.size(); ++place) {
    const std::size_t of_lower_ranks = moves.size();
    for (Holder::Move move : ranks[place].logged.moves()) {
      const Other from = group_before(move.second(), ranks, place, move.from());
      const Other to = group_before(move.second() + 1, ranks, place, move.to());
      const auto is_same = [&](const Holder::Move& other) {
        return other.second() == move.second() && other.from().serial() == from.serial() &&
               other.to().serial() == to.serial();
      };
      if (from.serial() == to.serial() ||
          std::ranges::any_of(std::span(moves).first(of_lower_ranks), is_same))
        continue;
      if (from.serial() != 0) *move.mutable_from() = from;
      if (to.serial() != 0) *move.mutable_to() = to;
      std::string_view packed = move.first_member();
      if (const std::optional<Prefix> first = take_member(packed))
        move.set_first_member(pack_members(std::array{first->in(asked)}));
      moves.push_back(std::move(move));
    }
  }
  std::ranges::stable_sort(moves, {}, &Holder::Move::second);
  return moves;
}

// That of the lowest rank that had the subject in the period. Failing that, of one that got it later.
Holder choose_holder(std::span<const Rank> ranks, Second until) {
  Holder later;
  for (const auto& [logged, present] : ranks) {
    if (logged.serial() != 0 && logged.only_since() < until) return logged;
    if (logged.serial() == 0 && present.serial() != 0) {
      Holder unchanged;
      if (later.serial() == 0) return unchanged;  // The present configuration tells.
      unchanged.set_serial(present.serial());
      unchanged.set_name(present.name());
      return unchanged;
    }
    if (later.serial() == 0) later = logged;
  }
  return later;
}

void name_others(Second until, Holder& holder) {
  constexpr int kMostOthers = 16;
  holder.clear_others();
  for (const Holder::Move& move : std::views::reverse(holder.moves())) {
    for (const Other& group : {move.to(), move.from()}) {
      if (move.second() < until && group.serial() != 0 && holder.others_size() < kMostOthers &&
          std::ranges::count(holder.others(), group.serial(), &Other::serial) == 0)
        *holder.add_others() = group;
    }
  }
}

}  // namespace

Holder across_ranks(const wire::Question::Holder& question, AskOneScope ask) {
  std::string_view packed = question.prefix();
  const std::optional<Prefix> subject = take_member(packed);
  if (!subject || question.present_by_rank_size() != Scope::kRanks) return ask(question);
  std::vector<Rank> ranks;
  for (std::size_t rank = subject->base.scope.rank(); rank < Scope::kRanks; ++rank) {
    const std::optional<Scope> scope = subject->base.scope.at_rank(rank);
    if (!scope) continue;
    wire::Question::Holder in_scope = question;
    in_scope.set_prefix(pack_members(std::array{subject->in(*scope)}));
    Rank found{ask(in_scope), question.present_by_rank(static_cast<int>(rank))};
    if (found.has_changed() || found.present.serial() != 0) ranks.push_back(std::move(found));
  }
  Holder holder = choose_holder(ranks, question.until());
  if (ranks.size() == 1) holder = ranks.front().logged;
  const std::vector<Holder::Move> moves = felt_moves(ranks, subject->base.scope);
  holder.mutable_moves()->Assign(moves.begin(), moves.end());
  if (ranks.size() > 1) name_others(std::max(question.until(), question.second()), holder);
  return holder;
}

}  // namespace tidegate::telemetry
