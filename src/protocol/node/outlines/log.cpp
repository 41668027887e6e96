#include "node/outlines/log.h"

#include <algorithm>
#include <utility>

#include "lease/timing.h"

namespace tidegate {
namespace {

constexpr std::size_t kFullMessageBytes = 600;  // The entry that passes it may have as many again.
constexpr std::uint64_t kMostInFlight = 256;

}  // namespace

void OutlineLog::append(Instant now, OutlineEntry entry) {
  book_.apply(entry);
  items_.push_back({std::move(entry)});
  deadline_ = std::min(deadline_, now);
}

void OutlineLog::restart(Follower& follower, std::uint64_t copy) {
  follower.copy = copy;
  follower.start = follower.sent = end();
  follower.received = 0;
  items_.push_back({{.outline = book_.floor}, true});
  for (const auto& [cap, outline] : book_.caps) items_.push_back({{cap, outline}, true});
  follower.whole_from = end();
}

void OutlineLog::receive(Instant now, NodeId from, const wire::OutlineReceipt& receipt) {
  if (receipt.ballot() != ballot_ || receipt.position() > end() || receipt.copy() == 0) return;
  Follower& follower = followers_[from];
  follower.is_prompt = now - instant_at_micros(receipt.echo()) <= lease::kCloseRoundTrip;
  follower.last_ballot = receipt.last_ballot();
  follower.last_position = receipt.last_position();
  if (receipt.copy() != follower.copy) {
    restart(follower, receipt.copy());
  } else if (receipt.position() > std::max(follower.received, follower.start)) {
    follower.received = receipt.position();
    follower.sent = std::max(follower.sent, follower.received);
  } else {
    return;
  }
  follower.progress_at = now;
  deadline_ = now;
}

void OutlineLog::tick(Instant now, const lease::Quorum& quorum, Send send) {
  std::erase_if(followers_, [&](const auto& follower) { return !quorum.seat_of(follower.first); });
  deadline_ = kNever;
  std::uint64_t needed = recorded_;
  for (const NodeId replica : quorum.members()) {
    Follower& follower = followers_[replica];
    const std::uint64_t has = std::max(follower.received, follower.start);
    if (follower.copy != 0 && has == follower.sent) follower.progress_at = now;
    if (now > follower.progress_at + lease::kOwnerLeaseLength) follower.copy = 0;
    // Only a message shows that a replica has restarted.
    const auto due = [&] {
      const bool is_awaited = follower.copy != 0 ? has < follower.sent : recorded_ < end();
      return follower.sent_at + (is_awaited ? lease::kRollCallGap : lease::kPresenceGap);
    };
    if (now >= due()) {
      follower.sent = has;
      send_next(now, replica, follower, send);
    }
    while (follower.copy != 0 && follower.sent < std::min(end(), has + kMostInFlight))
      send_next(now, replica, follower, send);
    if (follower.copy != 0) needed = std::min(needed, has);
    deadline_ = std::min(deadline_, due());
  }
  for (; first_ < needed; ++first_) items_.pop_front();
}

void OutlineLog::send_next(Instant now, NodeId to, Follower& follower, Send send) {
  wire::Outlines message;
  message.set_shard(shard_);
  message.set_ballot(ballot_);
  message.set_stamp(to_micros(now));
  message.set_copy(follower.copy);
  message.set_first(follower.sent);
  message.set_start(follower.start);
  message.set_whole_from(follower.whole_from);
  // So that new entries do not put off the repeating of a lost one.
  if (follower.sent == std::max(follower.received, follower.start)) follower.sent_at = now;
  for (std::size_t bytes = 0; follower.copy != 0 && follower.sent < end() && bytes < kFullMessageBytes;) {
    wire::Outlines::Entry& entry = *message.add_entries();
    write(items_[follower.sent++ - first_].entry, entry);
    bytes += entry.ByteSizeLong() + 3;
  }
  send(to, message);
}

bool OutlineLog::is_majority(const lease::Quorum& quorum,
                             absl::FunctionRef<bool(const Follower&)> counts) const {
  const auto votes = std::ranges::count_if(followers_, [&](const auto& follower) {
    return quorum.is_voter(follower.first) && counts(follower.second);
  });
  return 2 * static_cast<std::size_t>(votes) > quorum.voters();
}

std::vector<CapId> OutlineLog::take_recorded(const lease::Quorum& quorum) {
  std::vector<CapId> caps;
  const auto has_next = [&](const Follower& follower) { return follower.received > recorded_; };
  for (; recorded_ < end() && is_majority(quorum, has_next); ++recorded_) {
    const Item& item = items_[recorded_ - first_];
    if (!item.is_repeated && item.entry.cap != OutlineEntry::kFloor) caps.push_back(item.entry.cap);
  }
  return caps;
}

bool OutlineLog::is_prompt(const lease::Quorum& quorum) const {
  return is_majority(quorum, [](const Follower& follower) { return follower.is_prompt; });
}

bool OutlineLog::confirms(const lease::Quorum& quorum, const OutlineCopy::Last& own) const {
  return own.book != nullptr && is_majority(quorum, [&](const Follower& follower) {
           return follower.last_ballot == own.ballot && follower.last_position <= own.position;
         });
}

}  // namespace tidegate
