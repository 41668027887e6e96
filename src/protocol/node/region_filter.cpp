#include "node/region_filter.h"

#include <utility>

namespace tidegate {
namespace {

using consensus::kUnknownRegion;

// A node that gets no answer tries again well within this.
constexpr Duration kMemory = 10s;

// A leader that wakes from a pause without its majority has stepped down by then.
constexpr Duration kRivalLasts = 500ms;

}  // namespace

bool Strangers::note(Instant now, NodeId node, bool belongs) {
  if (belongs) {
    heard_.erase(node);
  } else {
    heard_[node] = now;
  }
  return belongs;
}

std::vector<std::string> Strangers::problems(Instant now) const {
  std::string names;
  for (const auto& [node, at] : heard_) {
    if (now < at + kMemory) names += " " + to_string(node);
  }
  if (names.empty()) return {};
  return {"of another region's history, and refused:" + names};
}

bool ForeignLeader::persists(Instant now) {
  if (now >= std::exchange(heard_, now) + kRivalLasts) since_ = now;
  return now >= since_ + kRivalLasts;
}

bool ServerFilter::admits(Instant now, NodeId from, const wire::Envelope& message) {
  if (message.region() == kUnknownRegion) return true;
  if (!has_table_ && (region_ == kUnknownRegion || message.led())) region_ = message.region();
  if (!strangers_.note(now, from, message.region() == region_)) {
    is_table_lost_ = message.led() && !has_been_led_ && rival_.persists(now);
    return false;
  }
  has_table_ |= message.feed().has_chunk();
  has_been_led_ |= has_table_ && message.led();
  return true;
}

void ServerFilter::stamp(wire::Envelope& message) const {
  if (has_table_) message.set_region(region_);
}

consensus::RegionId AllocatorFilter::region(Standing own) const {
  return own.of_log == kUnknownRegion ? heard_ : own.of_log;
}

bool AllocatorFilter::admits(Instant now, Standing own, NodeId from, const wire::Envelope& message) {
  if (message.region() == kUnknownRegion) return true;
  if (region(own) == kUnknownRegion) {
    // Servers may have outlived the region that this replica is to create anew.
    if (from.role == Role::kServer) return false;
    heard_ = message.region();
  }
  if (from.role == Role::kAllocator && message.led()) heard_ = message.region();
  if (strangers_.note(now, from, message.region() == region(own))) return true;
  if (message.led() && !own.led && rival_.persists(now)) {
    failure_.Update(absl::DataLossError("this replica has another region's history than " + to_string(from) +
                                        ", which has a leader; keep this data directory for reference, and "
                                        "start the replica on an empty one"));
  }
  return false;
}

void AllocatorFilter::stamp(Standing own, wire::Envelope& message) const {
  message.set_region(region(own));
  message.set_led(own.led);
}

}  // namespace tidegate
