#include "consensus/raft/appends.h"

#include <algorithm>
#include <set>

namespace tidegate::consensus {
namespace {

constexpr std::size_t kMaxAppendBytes = std::size_t{1} << 20;
constexpr std::size_t kLargeAppendBytes = std::size_t{4} << 10;
constexpr Duration kResendLargeAfter = 250ms;

bool is_valid_member_list(const std::string& data) {
  wire::MemberList members;
  if (!members.ParseFromString(data) || members.voters().empty()) return false;
  std::set<NodeIndex> all(members.voters().begin(), members.voters().end());
  all.insert(members.learners().begin(), members.learners().end());
  return std::ssize(all) == members.voters_size() + members.learners_size() && *all.rbegin() < kMaxNodeIndex;
}

}  // namespace

bool is_well_formed(const wire::RaftAppend& append) {
  Position position = position_of(append.previous());
  if ((position.index == 0) != (position.term == 0) || position.index > kMaxCounter) return false;
  for (const auto& entry : append.entries()) {
    const bool is_members = entry.kind() == static_cast<std::uint32_t>(EntryKind::kMembers);
    if (entry.term() < std::max<Term>(position.term, 1) || entry.term() > append.term()) return false;
    if (entry.kind() == 0 || entry.kind() > static_cast<std::uint32_t>(EntryKind::kWitnesses)) return false;
    if (is_members ? !is_valid_member_list(entry.data()) : position.index == 0) return false;
    position = {entry.term(), position.index + 1};
  }
  return true;
}

bool contradicts_stable_entry(const Log& log, const wire::RaftAppend& append) {
  Position position = position_of(append.previous());
  return log.contradicts(position) || std::ranges::any_of(append.entries(), [&](const auto& entry) {
           position = {entry.term(), position.index + 1};
           return log.contradicts(position);
         });
}

void AppendFiller::fill(Instant now, RaftOutput::Send& send) {
  wire::RaftAppend& append = *send.message.mutable_append();
  append.set_stable(log_.stable());
  Follower& follower = followers_[send.to];
  const Index previous = append.previous().index();
  append.set_serial(++follower.serial);
  const bool on_its_way = follower.arrived < follower.large_append_serial;
  if (on_its_way) follower.large_append_at = now;
  // Its answer may wait for a disk.
  const bool recent =
      previous == follower.large_append_after && now < follower.large_append_at + kResendLargeAfter;
  const bool repeats = recent || (on_its_way && previous != follower.sent_through);
  const std::size_t budget = now < follower.heard_at + kContactTimeout && !repeats ? kMaxAppendBytes : 0;

  std::size_t bytes = 0;
  for (Index index = previous + 1; index <= previous + send.entry_count; ++index) {
    const Entry& entry = log_.at(index);
    if (bytes >= budget && bytes + entry.data->size() > 0) break;
    if (!is_sendable(index)) break;
    bytes += entry.data->size();
    add_entry(append, entry);
  }
  if (bytes > 0) follower.sent_through = previous + append.entries_size();
  if (bytes >= kLargeAppendBytes) {
    follower.large_append_serial = follower.serial;
    follower.large_append_after = previous;
    follower.large_append_at = now;
  }
}

// If the leader lost the list that leaves it the sole voter, it would need the vote of a replica that has a
// longer log, and may not campaign.
bool AppendFiller::is_sendable(Index index) const {
  return index <= log_.durable_index() || log_.at(index).kind != EntryKind::kMembers ||
         log_.members(index).voters_size() > 1;
}

}  // namespace tidegate::consensus
