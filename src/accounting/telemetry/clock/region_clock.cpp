#include "telemetry/clock/region_clock.h"

#include <algorithm>
#include <utility>

namespace tidegate::telemetry {
namespace {

constexpr Duration kRoundTimeout = 400ms;
constexpr Duration kRoundInterval = 5s;
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kMostCreep = kRoundInterval / kCreepRatio;
constexpr Duration kMostDisagreement = 100ms;
constexpr Duration kMostWallDisagreement = 1s;
constexpr std::size_t kPeersAsked =
    3;  // In each round, by a server that the replicas have not told the time.
constexpr std::size_t kServersAsked = 8;  // In each round, by a replica that has the time.
constexpr Duration kLeap = 1s;
constexpr int kRoundsToCatchUp = 3;
constexpr Duration kLatecomersTime = 1h;

// Each new peer costs two connections. So after this many rounds, a server that still lacks the time stays
// with the same peers for as many.
constexpr std::size_t kHurriedRoundsPerTurn = 10;

// An offset from this node's monotonic clock.
struct Reading {
  Duration offset;
  Duration error;
};

// Of two middle readings, the later: going forward leaves a gap, where going back would count twice.
Reading median(std::vector<Reading> readings) {
  std::ranges::sort(readings, {}, &Reading::offset);
  return readings[readings.size() / 2];
}

// Of two middle readings either may be the wrong one, so this goes only as far as both agree.
Reading median_nearest(Duration offset, std::vector<Reading> readings) {
  std::ranges::sort(readings, {}, &Reading::offset);
  const Reading& lower = readings[(readings.size() - 1) / 2];
  const Reading& upper = readings[readings.size() / 2];
  if (offset < lower.offset) return lower;
  return offset > upper.offset ? upper : Reading{offset, {}};
}

bool differs(Duration offset, const Reading& reading, Duration allowance = {}) {
  return std::chrono::abs(reading.offset - offset) > reading.error + allowance;
}

// The latest reading, as far as a second node or the wall clock bears it out.
Reading latest_vouched(std::vector<Reading> readings, const Reading& wall) {
  std::ranges::sort(readings, std::greater{}, &Reading::offset);
  const Reading latest = std::ranges::min(readings.front(), wall, {}, &Reading::offset);
  return readings.size() < 2 ? latest : std::ranges::max(readings[1], latest, {}, &Reading::offset);
}

}  // namespace

struct RegionClock::Round {
  std::vector<Reading> region;
  std::vector<Reading> wall;     // Where the clock would be if its date were each wall clock's.
  std::vector<Reading> servers;  // Of the region's clock. A node that has the time keeps these apart.
  std::map<NodeId, Duration>
      recorded;  // The offsets that would put the clock at the ends of those servers' records.
  std::size_t replicas = 0;
  std::size_t synchronised = 0;  // Replicas, as only they read that,
  std::size_t lost_daemons = 0;  // and those that are not, but once were.
  std::set<NodeId> latecomers;   // That the others wait for.
  Instant latecomers_until = kLongAgo;
  Second recorded_until = 0;
  bool has_empty_disk = false;  // Some server started on one.

  [[nodiscard]] std::vector<Reading> all_readings() const {
    std::vector<Reading> all = servers;
    all.insert(all.end(), region.begin(), region.end());
    return all;
  }
};

void RegionClock::set_region(const Region& region) {
  stop_log_.set_level(region.level);
  replicas_.clear();
  servers_.clear();
  for (const ReplicaEntry& replica : region.replicas) replicas_.push_back(replica.id);
  for (const RosterEntry& server : region.servers) servers_.push_back(server.id);
  std::erase_if(latecomers_, [this](NodeId server) { return !std::ranges::binary_search(servers_, server); });
  if (next_round_ == kNever && !replicas_.empty()) next_round_ = kLongAgo;
}

void RegionClock::set_wall_clock(Instant now, Duration since_epoch) {
  const Duration before = std::exchange(wall_offset_, since_epoch - now.time_since_epoch());
  if (wall_offset_ > before + kMostWallDisagreement) hurry(now);
}

void RegionClock::set_synchronised(bool is_synchronised) {
  is_synchronised_ = is_synchronised;
  if (is_synchronised) stop_log_.note_daemon();
}

void RegionClock::tick(Instant now) {
  if (now < next_round_) return;
  // A server can file nothing without the time, so it does not wait for a round that has been lost.
  const bool hurries = self_.role == Role::kServer && !is_set();
  next_round_ = now + (hurries ? kRetryInterval : kRoundInterval);

  // A repeated question would spoil the round trip.
  Inquiry inquiry{.timeout = kRoundTimeout, .repeat_after = kRoundInterval};
  for (const NodeId replica : replicas_) inquiry.questions[replica].mutable_time();
  std::size_t servers = (hurries && rounds_ > 0) || asks_peers_ ? kPeersAsked : 0;
  if (self_.role == Role::kAllocator) servers = is_set() ? kServersAsked : servers_.size();
  for (std::size_t each = 0; each < std::min(servers, servers_.size()); ++each)
    inquiry.questions[servers_[(self_.index + turn_ * servers + each) % servers_.size()]].mutable_time();
  if (now >= latecomers_until_) latecomers_.clear();
  for (const NodeId server : latecomers_) inquiry.questions[server].mutable_time();
  if (self_.role == Role::kServer) {
    inquiry.suffices = [this, asked = now](const Answers& answers) {
      const std::vector<Reading> readings = tally(asked, answers).all_readings();
      if (!is_set()) return !readings.empty();
      const auto is_ahead = [this](const Reading& reading) { return reading.offset > *offset_ + kLeap; };
      return std::ranges::count_if(readings, is_ahead) >= 2;
    };
  }
  ++rounds_;
  if (rounds_ < kHurriedRoundsPerTurn || rounds_ % kHurriedRoundsPerTurn == 0 || !hurries) ++turn_;
  inquiry.questions.erase(self_);

  gatherer_.ask(now, std::move(inquiry), [this, asked = now](Instant done, const Answers& answers) {
    self_.role == Role::kServer ? copy_stops(done, answers) : learn_stops(answers);
    const Round round = tally(asked, answers);
    has_heard_empty_disk_ |= round.has_empty_disk;
    if (self_.role == Role::kServer) {
      follow_replicas(done, round);
    } else if (is_set()) {
      steer_replica(done, round);
    } else {
      start_replica(done, round);
    }
    if (!is_set()) next_round_ = std::min(next_round_, done + kRetryInterval);
  });
}

// A server may be from another region. Its stops count only where its records set the clock, and they never
// mark anything that this replica has booked. That is so after every replica has lost them.
void RegionClock::learn_stops(const Answers& answers) {
  const bool is_told = std::ranges::any_of(answers, [](const auto& entry) {
    return entry.first.role == Role::kAllocator && entry.second.answer.time().region_micros() != 0;
  });
  for (const auto& [node, heard] : answers) {
    for (const wire::Stop& stop : heard.answer.time().stops()) {
      const bool lies_ahead = is_set() ? latecomers_.contains(node) && stop.until() > second_at(heard.at)
                                       : !is_told && stop.until() > recorded_until_;
      if (node.role == Role::kAllocator || lies_ahead) stop_log_.learn(stop);
    }
  }
}

// A server keeps its own stops while its records lie ahead, as the replicas may be about to take both.
void RegionClock::copy_stops(Instant now, const Answers& answers) {
  StopLog theirs;
  std::size_t replicas = 0;
  for (const auto& [node, heard] : answers) {
    if (node.role != Role::kAllocator || heard.answer.time().region_micros() == 0) continue;
    ++replicas;
    for (const wire::Stop& stop : heard.answer.time().stops()) theirs.learn(stop);
  }
  if (is_set() && replicas > replicas_.size() / 2 && recorded_until_ <= second_at(now) + kMostRecordedAhead)
    stop_log_.replace(theirs);
}

RegionClock::Round RegionClock::tally(Instant asked, const Answers& answers) const {
  Round round{.recorded_until = recorded_until_};
  if (self_.role == Role::kAllocator) {
    round.replicas = 1;
    round.synchronised = is_synchronised_ ? 1 : 0;
    round.lost_daemons = has_lost_daemon() ? 1 : 0;
    round.wall.push_back({wall_offset_, {}});
    if (is_set()) round.region.push_back({*offset_, {}});
  }
  for (const auto& [node, heard] : answers) {
    if (!heard.answer.has_time()) continue;
    const wire::Answer::Time& time = heard.answer.time();
    const Duration error = (heard.at - asked) / 2;
    const Duration midway = (asked + error).time_since_epoch();
    round.has_empty_disk |=
        node.role == Role::kServer && (time.recorded_until() == 0 || time.first_timed() != 0);
    const bool apart = is_set() && node.role == Role::kServer;
    if (time.region_micros() != 0)
      (apart ? round.servers : round.region).push_back({micros(time.region_micros()) - midway, error});
    if (apart) {
      round.recorded[node] = std::chrono::seconds{time.recorded_until()} - midway;
      continue;
    }
    round.wall.push_back({micros(time.wall_micros()) - midway, error});
    round.replicas += node.role == Role::kAllocator ? 1 : 0;
    round.synchronised += time.synchronised() ? 1 : 0;
    round.lost_daemons += time.lost_daemon() ? 1 : 0;
    for (const std::uint32_t server : time.latecomers()) round.latecomers.insert(server_id(server));
    round.latecomers_until = std::max(round.latecomers_until, asked + micros(time.latecomers_micros()));
    round.recorded_until = std::max(round.recorded_until, time.recorded_until());
  }
  return round;
}

void RegionClock::set(Instant now, Duration offset) {
  offset_ = offset;
  set_ = true;
  if (self_.role == Role::kAllocator) latecomers_ = {servers_.begin(), servers_.end()};
  latecomers_until_ = now + kLatecomersTime;
  checked_at_ = now;
  if (recorded_until_ == 0) first_timed_ = second_at(now);
}

void RegionClock::follow_replicas(Instant now, const Round& round) {
  if (!is_set()) {
    if (!round.region.empty()) set(now, median(round.region).offset);
    return;
  }
  const Duration unchecked = std::max(now - checked_at_, kRoundInterval);
  if (round.all_readings().size() >= std::min<std::size_t>(2, replicas_.size())) checked_at_ = now;
  const auto move_to = [&](Duration offset) {
    if (offset > *offset_ + kLeap) behind_for_ = std::max<Second>(behind_for_, unchecked / 1s);
    offset_ = offset;
  };
  asks_peers_ = round.region.size() <= replicas_.size() / 2;
  if (asks_peers_) {
    std::vector<Reading> all = round.all_readings();
    all.push_back({*offset_, {}});
    const Reading latest = latest_vouched(std::move(all), {wall_offset_, {}});
    if (latest.offset > *offset_ && differs(*offset_, latest, kMostDisagreement)) move_to(latest.offset);
    return;
  }
  const Reading agreed = median(round.region);
  rounds_ahead_ =
      agreed.offset < *offset_ && differs(*offset_, agreed, kMostDisagreement) ? rounds_ahead_ + 1 : 0;
  if (rounds_ahead_ > 0 && rounds_ahead_ <= kRoundsToCatchUp) return;
  if (differs(*offset_, agreed)) move_to(agreed.offset);
}

// One wrong wall clock cannot be the median of three, nor agree with a right one.
void RegionClock::start_replica(Instant now, const Round& round) {
  if (!round.region.empty()) {
    set(now, median(round.region).offset);
    std::erase_if(latecomers_, [&](NodeId server) { return !round.latecomers.contains(server); });
    latecomers_until_ = std::min(latecomers_until_, round.latecomers_until);
    return;
  }
  if (round.replicas <= replicas_.size() / 2) return;
  const Duration earliest = std::chrono::seconds{round.recorded_until} - now.time_since_epoch();
  const auto [low, high] = std::ranges::minmax(round.wall, {}, &Reading::offset);
  const bool agree = round.wall.size() == 2 && !differs(low.offset, high, low.error + kMostWallDisagreement);
  if (agree || round.wall.size() > 2) return start_cold(now, round, median(round.wall).offset);

  offset_ = low.offset >= earliest ? low.offset : std::max(high.offset, earliest);
  const bool nobody_else = round.wall.size() >= replicas_.size() + servers_.size();
  if (nobody_else) start_cold(now, round, *offset_);
}

void RegionClock::start_cold(Instant now, const Round& round, Duration wall) {
  const Second reached = round.recorded_until;
  set(now, std::max<Duration>(wall, std::chrono::seconds{reached} - now.time_since_epoch()));
  stop_log_.note_cold_start(reached, second_at(now), (*offset_ - wall) / 1s,
                            round.lost_daemons > round.replicas / 2);
}

void RegionClock::steer_replica(Instant now, const Round& round) {
  const bool majority = round.region.size() > replicas_.size() / 2;
  Reading agreed = majority ? median(round.region) : Reading{*offset_, {}};
  const Reading latest = latest_vouched(round.all_readings(), median(round.wall));
  if (latest.offset > agreed.offset && differs(agreed.offset, latest, kMostDisagreement)) agreed = latest;
  const Duration unmoved = agreed.offset;
  // A record counts as it would have at a cold start, or as far as the wall clock bears it out. Any other may
  // be of a region with a wrong clock.
  for (const auto& [server, recorded] : round.recorded) {
    if (recorded <= agreed.offset + kMostRecordedAhead * 1s) {
      if (recorded <= median(round.region).offset + kMostRecordedAhead * 1s) latecomers_.erase(server);
    } else if (latecomers_.contains(server)) {
      agreed = {std::max(recorded, median(round.wall).offset), {}};
    } else if (recorded <= median(round.wall).offset + kMostRecordedAhead * 1s) {
      agreed = {recorded, {}};
    }
  }
  if (differs(*offset_, agreed, kMostDisagreement)) {
    const Second before = second_at(now);
    offset_ = agreed.offset;
    if (agreed.offset != unmoved) recorded_leap_ = {before, second_at(now)};
  } else if (majority) {
    const Reading wall = median_nearest(*offset_, round.wall);
    const Duration lead = differs(*offset_, wall) ? *offset_ - wall.offset : Duration{};
    if (stop_log_.judge(second_at(now), lead / 1s, round.synchronised > round.replicas / 2)) {
      *offset_ -= lead;
    } else if (!stop_log_.awaits_daemons()) {
      *offset_ -= std::clamp(lead, -kMostCreep, kMostCreep);
    }
  }
}

wire::Answer RegionClock::answer(Instant now) const {
  wire::Answer answer;
  wire::Answer::Time& time = *answer.mutable_time();
  if (is_set()) time.set_region_micros(to_micros(now + *offset_));
  time.set_wall_micros(to_micros(now + wall_offset_));
  time.set_recorded_until(recorded_until_);
  time.set_first_timed(first_timed_);
  time.set_synchronised(is_synchronised_);
  time.set_lost_daemon(has_lost_daemon());
  if (!servers_.empty()) *time.mutable_stops() = stop_log_.stops();
  for (const NodeId server : latecomers_) time.add_latecomers(server.index);
  if (!latecomers_.empty()) time.set_latecomers_micros((latecomers_until_ - now) / 1us);
  return answer;
}

Second RegionClock::second_at(Instant time) const {
  return std::chrono::floor<std::chrono::seconds>(time.time_since_epoch() + *offset_).count();
}

Instant RegionClock::start_of(Second second) const {
  return Instant{std::chrono::seconds{second} - *offset_};
}

}  // namespace tidegate::telemetry
