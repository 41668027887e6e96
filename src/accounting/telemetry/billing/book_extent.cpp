#include "telemetry/billing/book_extent.h"

#include <fmt/format.h>

#include <algorithm>
#include <string>

namespace tidegate::telemetry {
namespace {

constexpr Duration kRoundInterval = 500ms;

}  // namespace

absl::Status check_removal(const Holdings& holdings, NodeId leaver, const std::vector<NodeId>& remaining,
                           bool for_good) {
  const auto holding_of = [&](NodeId replica) {
    return holdings.contains(replica) ? holdings.at(replica) : BookExtent{};
  };
  const BookExtent leaving = holding_of(leaver);
  const bool is_late = leaving.silent && leaving.runs && !for_good;
  const bool can_give = leaving.whole || is_late || (!holdings.empty() && !holdings.contains(leaver));
  std::size_t holders = 0;
  std::vector<std::string> copying;
  for (const NodeId replica : remaining) {
    const BookExtent holding = holding_of(replica);
    if (holding.silent) continue;
    if (holding.whole && (!can_give || holding.copied.contains(leaver))) {
      ++holders;
    } else {
      copying.push_back(to_string(replica));
    }
  }
  if (!can_give) {
    if (holders > 0 || for_good) return absl::OkStatus();
    return absl::UnavailableError(
        fmt::format("no other allocator is known to hold the usage records. If {} holds none, or its disk is "
                    "gone for good, repeat with --powered-off",
                    to_string(leaver)));
  }
  if (is_late && (!copying.empty() || holders <= remaining.size() / 2)) {
    return absl::UnavailableError(fmt::format(
        "{} runs, but does not say which usage records it holds, and not all the others have them. "
        "If it holds none, or its disk is gone for good, repeat with --powered-off",
        to_string(leaver)));
  }
  if (!copying.empty()) {
    return absl::UnavailableError(fmt::format("{} must stay while its usage records are copied to {}",
                                              to_string(leaver), fmt::join(copying, " ")));
  }
  if (holders > remaining.size() / 2) return absl::OkStatus();
  return absl::UnavailableError(fmt::format(
      "only {} of the {} other allocators are known to hold the usage records", holders, remaining.size()));
}

void BookExtentWatch::tick(Instant now) {
  if (now < next_round_) return;
  next_round_ = kNever;
  Inquiry inquiry;
  for (const NodeId peer : peers_) inquiry.questions[peer].mutable_holding();
  gatherer_.ask(now, std::move(inquiry), [this, asked = peers_](Instant done, const Answers& answers) {
    next_round_ = done + kRoundInterval;
    heard_.clear();
    for (const NodeId peer : asked) heard_[peer].silent = true;
    for (const auto& [peer, heard] : answers) {
      BookExtent& holding = heard_[peer] = {.whole = heard.answer.whole()};
      for (const std::uint32_t index : heard.answer.holding().copied())
        holding.copied.insert(allocator_id(index));
    }
  });
}

Holdings BookExtentWatch::holdings() const {
  Holdings all = heard_;
  all[self_] = {reconciler_.is_whole(), reconciler_.copied()};
  return all;
}

}  // namespace tidegate::telemetry
