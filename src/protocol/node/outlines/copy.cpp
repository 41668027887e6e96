#include "node/outlines/copy.h"

#include <algorithm>
#include <utility>

#include "lease/timing.h"

namespace tidegate {
namespace {

[[nodiscard]] OutlineEntry read(const wire::Outlines::Entry& entry) {
  Outline outline{.token_debt = std::min<Duration>(micros(entry.token_debt_us()), kLongestTokenDebt)};
  if (entry.lists_holders()) {
    std::ranges::sort(outline.holders.emplace(entry.holders().begin(), entry.holders().end()));
  }
  return {entry.cap(), std::move(outline)};
}

}  // namespace

void write(const OutlineEntry& entry, wire::Outlines::Entry& out) {
  out.set_cap(entry.cap);
  out.set_token_debt_us(
      lease::to_wire(std::chrono::ceil<std::chrono::microseconds>(entry.outline.token_debt)));
  if (const Outline::Holders& holders = entry.outline.holders) {
    out.set_lists_holders(true);
    out.mutable_holders()->Assign(holders->begin(), holders->end());
  }
}

void OutlineCopy::receive(const wire::Outlines& message, Ballot before, wire::OutlineReceipt& receipt) {
  if (message.ballot() != ballot_) {
    last_ = {};
    if (position_ != 0 && before == ballot_) {
      last_ = {ballot_, position_, nullptr};
      if (position_ >= whole_from_) last_.book = std::make_shared<const OutlineBook>(std::move(book_));
    }
    ballot_ = message.ballot();
    position_ = 0;
    book_ = {};
  }
  if (message.copy() == name_) {
    if (message.first() == message.start() && message.start() > position_) {
      position_ = message.start();
      whole_from_ = message.whole_from();
      book_ = {};
    }
    const auto size = static_cast<std::uint64_t>(message.entries_size());
    for (; position_ != 0 && position_ >= message.first() && position_ - message.first() < size; ++position_)
      book_.apply(read(message.entries(static_cast<int>(position_ - message.first()))));
  }
  receipt.set_shard(message.shard());
  receipt.set_ballot(ballot_);
  receipt.set_echo(message.stamp());
  receipt.set_copy(name_);
  receipt.set_position(position_);
  receipt.set_last_ballot(last_.ballot);
  receipt.set_last_position(last_.position);
}

}  // namespace tidegate
