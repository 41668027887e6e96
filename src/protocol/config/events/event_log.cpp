#include "config/events/event_log.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <set>

namespace tidegate {
namespace {

// No change has this many events. The steps of conditions count on from here, so that they sort after the
// change whose version they share.
constexpr std::uint64_t kLastChangeStep = 1'000'000;

void write_position(EventPosition position, wire::EventLogImage::Entry& entry) {
  entry.set_version(position.version);
  entry.set_step(position.step);
}

auto test_for(const EventFilter& filter) {
  return [&filter, hash = std::hash<std::string>{}(filter.group)](const EventLog::Entry& entry) {
    if (filter.group.empty()) return true;
    if (entry.group_hash != hash) return false;
    const wire::Event event = entry.event();
    return event.group() == filter.group && (filter.serial == 0 || event.serial() == filter.serial);
  };
}

}  // namespace

ConditionId id_of(const wire::Condition& condition) {
  return condition_id(condition.kind(), condition.subject());
}

ConditionId condition_id(NodeId node) {
  return condition_id(
      node.role == Role::kServer ? wire::Condition::SERVER_DOWN : wire::Condition::ALLOCATOR_DOWN,
      node.index);
}

std::optional<NodeId> node_of(ConditionId id) {
  const auto index = static_cast<std::uint16_t>(subject_of(id));
  if (kind_of(id) == wire::Condition::SERVER_DOWN || kind_of(id) == wire::Condition::SERVER_TRAFFIC_UNKNOWN)
    return server_id(index);
  if (kind_of(id) == wire::Condition::ALLOCATOR_DOWN) return allocator_id(index);
  return std::nullopt;
}

bool is_listed(NodeId node, const Region& region) {
  return std::ranges::find(region.servers, node, &RosterEntry::id) != region.servers.end() ||
         std::ranges::find(region.replicas, node, &ReplicaEntry::id) != region.replicas.end();
}

wire::Event EventLog::Entry::event() const {
  wire::Event parsed;
  if (!parsed.ParseFromString(bytes)) parsed.Clear();
  return parsed;
}

void EventLog::append(Entry entry) {
  entry.group_hash = std::hash<std::string>{}(entry.event().group());
  bytes_ += entry.bytes.size();
  for (; first_ < end_ && (end_ - first_ == kMostEvents || bytes_ > kMostBytes); ++first_) {
    forgotten_ = at(first_).position;
    bytes_ -= at(first_).bytes.size();
    entries_.set(first_ % kMostEvents, nullptr);
  }
  entries_.set(end_++ % kMostEvents, std::make_shared<const Entry>(std::move(entry)));
}

void EventLog::add_change(std::uint64_t version, const wire::Event& event) {
  append({{version, newest().version == version ? newest().step + 1 : 1}, event.SerializeAsString()});
}

void EventLog::add_observations(const wire::Observations& report, std::uint64_t version,
                                const Region& region) {
  if (report.after() != observed_) return;
  if (report.final_until() != 0) final_until_ = report.final_until();
  std::set<ConditionId> turned;
  for (const wire::Event& event : report.events()) {
    const ConditionId id = id_of(event.condition());
    if (event.condition().ended() != is_open(id) || !turned.insert(id).second) continue;
    ++observed_;
    // The removal of a node that is down ends its condition, but must not read as the node's return.
    if (!is_about_traffic(id) && node_of(id) && !is_listed(*node_of(id), region)) continue;
    append({{version, kLastChangeStep + observed_}, event.SerializeAsString()});
  }
  auto open = std::make_shared<std::vector<ConditionId>>();
  std::ranges::set_symmetric_difference(*open_, turned, std::back_inserter(*open));
  open_ = std::move(open);
}

bool EventLog::is_open(ConditionId id) const { return std::ranges::binary_search(*open_, id); }

EventPosition EventLog::before_last(std::size_t count) const {
  return count < end_ - first_ ? at(end_ - count - 1).position : forgotten_;
}

std::size_t EventLog::count_after(EventPosition position) const {
  const auto indexes = std::views::iota(first_, end_);
  const auto next = std::ranges::upper_bound(indexes, position, {},
                                             [this](std::size_t index) { return at(index).position; });
  return static_cast<std::size_t>(indexes.end() - next);
}

std::vector<const EventLog::Entry*> EventLog::after(EventPosition position, std::size_t limit,
                                                    const EventFilter& filter) const {
  const auto passes = test_for(filter);
  std::vector<const Entry*> found;
  for (std::size_t index = end_ - count_after(position); index < end_ && found.size() < limit; ++index) {
    if (passes(at(index))) found.push_back(&at(index));
  }
  return found;
}

std::vector<const EventLog::Entry*> EventLog::before(EventPosition position, std::size_t limit,
                                                     const EventFilter& filter) const {
  const auto passes = test_for(filter);
  std::vector<const Entry*> found;
  for (std::size_t end = end_ - count_after(position); end > first_ && found.size() < limit; --end) {
    if (at(end - 1).position < position && passes(at(end - 1))) found.push_back(&at(end - 1));
  }
  std::ranges::reverse(found);
  return found;
}

EventLog EventLog::share() const {
  EventLog copy;
  copy.entries_ = entries_.share();
  copy.first_ = first_;
  copy.end_ = end_;
  copy.bytes_ = bytes_;
  copy.forgotten_ = forgotten_;
  copy.observed_ = observed_;
  copy.final_until_ = final_until_;
  copy.open_ = open_;
  return copy;
}

std::string EventLog::save() const {
  wire::EventLogImage part;
  write_position(forgotten_, *part.mutable_forgotten());
  part.set_observed(observed_);
  part.set_final_until(final_until_);
  part.mutable_open_conditions()->Add(open_->begin(), open_->end());
  std::string bytes = part.SerializeAsString();
  part.Clear();
  wire::EventLogImage::Entry& entry = *part.add_entries();
  for (std::size_t index = first_; index < end_; ++index) {
    write_position(at(index).position, entry);
    entry.set_event(at(index).bytes);
    part.AppendToString(&bytes);
  }
  return bytes;
}

std::optional<EventLog> EventLog::load(const std::string& bytes, std::uint64_t version) {
  wire::EventLogImage image;
  if (!image.ParseFromString(bytes) || !std::ranges::is_sorted(image.open_conditions())) return std::nullopt;
  EventLog log;
  log.forgotten_ = image.has_forgotten()
                       ? EventPosition{image.forgotten().version(), image.forgotten().step()}
                       : EventPosition{version, kLastChangeStep};
  log.observed_ = image.observed();
  log.final_until_ = image.final_until();
  log.open_ = std::make_shared<std::vector<ConditionId>>(image.open_conditions().begin(),
                                                         image.open_conditions().end());
  for (wire::EventLogImage::Entry& entry : *image.mutable_entries()) {
    const EventPosition position{entry.version(), entry.step()};
    if (position <= log.newest()) return std::nullopt;
    log.append({position, std::move(*entry.mutable_event())});
  }
  return log;
}

}  // namespace tidegate
