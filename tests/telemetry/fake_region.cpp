#include "telemetry/fake_region.h"

#include <algorithm>

#include "base/check.h"
#include "wire/levels.h"

namespace tidegate::telemetry {

FakeRegion::FakeRegion(std::uint16_t servers, std::uint16_t replicas, std::uint64_t seed, bool on_files)
    : on_files_(on_files),
      random_(seed),
      servers_host_(std::to_string(seed)),
      id_(consensus::new_region_id(seed * 4)) {
  region_.level = newest_level();
  for (std::uint16_t index = 0; index < replicas; ++index)
    region_.replicas.push_back({allocator_id(index), std::to_string(seed) + ":" + std::to_string(index)});
  for (std::uint16_t index = 0; index < servers; ++index)
    region_.servers.push_back(entry_of(server_id(index)));
  for (const ReplicaEntry& replica : region_.replicas) start(replica.id);
  for (const RosterEntry& server : region_.servers) start(server.id);
  run(3s);
}

void FakeRegion::Node::send(NodeId to, const wire::Envelope& message) {
  if (region->watch_) region->watch_(id);
  region->bytes_sent_ += message.ByteSizeLong();
  const int copies = region->random_() % 20 == 0 ? 2 : 1;
  for (int copy = 0; copy < copies; ++copy) {
    if (std::bernoulli_distribution(region->loss_)(region->random_)) continue;
    const Duration delay = 200us + 1us * static_cast<std::int64_t>(region->random_() % 2000);
    region->in_flight_.emplace(region->now_ + delay, Delivery{id, to, message.telemetry()});
  }
}

void FakeRegion::run(Duration span) {
  for (const Instant end = now_ + span; now_ < end;) {
    Instant next = in_flight_.empty() ? end : std::min(end, in_flight_.begin()->first);
    for (const auto& [id, node] : nodes_) next = std::min(next, next_event(node));
    now_ = std::max(now_, next);
    while (!in_flight_.empty() && in_flight_.begin()->first <= now_) {
      deliver(in_flight_.extract(in_flight_.begin()).mapped());
    }
    for (auto& [id, node] : nodes_) {
      if (next_event(node) <= now_) drive(node);
      use_spare_time(node);
    }
  }
}

Instant FakeRegion::next_event(const Node& node) const {
  if (node.paused || !is_up(node.id)) return kNever;
  if (node.hub) return std::min(node.hub->next_deadline() - node.origin, node.next_look);
  return std::min(node.recorder->next_deadline(), node.recorder->next_sample()) - node.origin;
}

// As its monitor does. Only freezing keeps the region's changes from a replica here.
void FakeRegion::look(Node& replica) {
  replica.next_look = now_ + 500ms;
  if (!replica.paused && (!replica.frozen_region || replica.is_misled))
    replica.hub->note_in_step(local(replica));
}

void FakeRegion::drive(Node& node) {
  if (node.hub) node.hub->clock().set_synchronised(node.is_synchronised);
  if (node.hub && now_ >= node.next_look) look(node);
  if (node.hub) return node.hub->tick(local(node));
  node.recorder->tick(local(node));
  if (node.recorder->next_sample() <= local(node)) sample(node, node.drained);
}

void FakeRegion::use_spare_time(Node& node) {
  if (node.paused || node.busy || !is_up(node.id)) return;
  while (node.hub ? node.hub->use_spare_time(local(node)) : node.recorder->use_spare_time(local(node))) {
  }
}

void FakeRegion::deliver(const Delivery& delivery) {
  Node& node = nodes_.at(delivery.to);
  if (node.paused || !is_up(node.id) || node.cut_off || nodes_.at(delivery.from).cut_off) return;
  if (cut_links_.contains(std::minmax(delivery.from, delivery.to))) return;
  RegionClock& clock = node.hub ? node.hub->clock() : node.recorder->clock();
  clock.set_wall_clock(local(node), kStart * 1s + now_.time_since_epoch() + node.wall_error);
  if (node.hub) return node.hub->receive(local(node), delivery.from, delivery.message);
  node.recorder->receive(local(node), delivery.from, delivery.message);
}

Sample FakeRegion::take_sample(Node& node, bool stopping) {
  Sample sample{.talkers = node.talkers,
                .condition = node.condition,
                .stopping = stopping,
                .incomplete = node.incomplete,
                .ceilings = node.ceilings,
                .last_packet = node.last_packet,
                .unpoliced = node.unpoliced};
  for (const auto& [key, line] : node.traffic) {
    sample.lines.push_back(line);
    forwarded_[key] += line.forwarded;
  }
  return sample;
}

void FakeRegion::sample(Node& node, bool stopping) {
  if (node.recorder->next_sample() != kNever) node.recorder->record(local(node), take_sample(node, stopping));
}

void FakeRegion::tell_of_pause(NodeId server) {
  Node& node = nodes_.at(server);
  node.recorder->note_pause(local(node), take_sample(node, false));
}

void FakeRegion::start(NodeId id) {
  Node& node = nodes_[id];
  node.region = this;
  node.id = id;
  node.drained = false;
  node.last_packet = kLongAgo;
  node.origin = 1ns * static_cast<std::int64_t>(random_() >> 14U);
  if (!node.disk && on_files_) open_file(node, std::nullopt);
  if (!node.disk) node.disk = std::make_unique<Database>(":memory:");
  const Complain complain = [this](const StorageError&) { ++complaints_; };
  RegionClock& clock =
      id.role == Role::kServer
          ? node.recorder.emplace(id, *node.disk, node, random_(), complain).clock()
          : node.hub.emplace(id, *node.disk, node, random_(), complain, most_spare_bytes_).clock();
  clock.set_wall_clock(local(node), kStart * 1s + now_.time_since_epoch() + node.wall_error);
  spread_region();
}

void FakeRegion::kill(NodeId id) {
  nodes_.at(id).recorder.reset();
  nodes_.at(id).hub.reset();
}

void FakeRegion::stop(NodeId server) {
  Node& node = nodes_.at(server);
  sample(node, true);
  if (const Instant filed = node.recorder->files_by(local(node)); filed > local(node)) {
    node.paused = true;  // So that it takes no more samples.
    run(filed - local(node));
    node.paused = false;
    node.recorder->tick(local(node));
  }
  kill(server);
}

void FakeRegion::drain(NodeId server) {
  nodes_.at(server).traffic.clear();
  nodes_.at(server).drained = true;
  std::ranges::find(region_.servers, server, &RosterEntry::id)->state = ServerState::kLeaving;
  spread_region();
}

void FakeRegion::wipe(NodeId id) {
  kill(id);
  nodes_.at(id).disk.reset();
}

void FakeRegion::save_disk(NodeId id) {
  std::filesystem::remove(images_.path() / to_string(id));
  disk(id).run("VACUUM INTO ?", (images_.path() / to_string(id)).string());
}

void FakeRegion::rewind(NodeId id) {
  kill(id);
  open_file(nodes_.at(id), images_.path() / to_string(id));
}

void FakeRegion::cut_power(NodeId id) {
  kill(id);
  open_file(nodes_.at(id), nodes_.at(id).file);
}

// A copy lacks the original's write-ahead log.
void FakeRegion::open_file(Node& node, std::optional<std::filesystem::path> original) {
  node.file = images_.path() / std::to_string(random_());
  if (original) std::filesystem::copy(*original, node.file);
  node.disk = std::make_unique<Database>(node.file);
  node.disk->define("PRAGMA synchronous = OFF; PRAGMA wal_autocheckpoint = 0");
}

void FakeRegion::cut_link(NodeId one, NodeId other, bool cut) {
  if (cut) {
    cut_links_.insert(std::minmax(one, other));
  } else {
    cut_links_.erase(std::minmax(one, other));
  }
}

void FakeRegion::fill_disk(NodeId id, bool full) {
  nodes_.at(id).disk->define(full ? "PRAGMA query_only = 1" : "PRAGMA query_only = 0");
}

void FakeRegion::set_level(Level level) {
  region_.level = level;
  spread_region();
}

void FakeRegion::set_id(consensus::RegionId id) {
  id_ = id;
  spread_region();
}

void FakeRegion::list_server(NodeId server) {
  region_.servers.insert(std::ranges::lower_bound(region_.servers, server, {}, &RosterEntry::id),
                         entry_of(server));
  ++region_.roster_version;
  spread_region();
}

void FakeRegion::add_server(NodeId server) {
  list_server(server);
  start(server);
}

void FakeRegion::remove_server(NodeId server) {
  std::erase_if(region_.servers, [&](const RosterEntry& entry) { return entry.id == server; });
  ++region_.roster_version;
  spread_region();
}

void FakeRegion::set_roster_version(std::uint64_t version) {
  region_.roster_version = version;
  spread_region();
}

void FakeRegion::add_replica(NodeId replica) {
  region_.replicas.push_back({replica});
  start(replica);
}

void FakeRegion::move_replica(NodeId replica, const std::string& host) {
  std::ranges::find(region_.replicas, replica, &ReplicaEntry::id)->address =
      host + ":" + std::to_string(replica.index);
  spread_region();
}

void FakeRegion::move_servers(const std::string& host) {
  servers_host_ = host;
  for (RosterEntry& server : region_.servers) server.address = entry_of(server.id).address;
  spread_region();
}

RosterEntry FakeRegion::entry_of(NodeId server) const {
  return {server, servers_host_ + ":" + to_string(server)};
}

void FakeRegion::remove_replica(NodeId replica) {
  std::erase_if(region_.replicas, [&](const ReplicaEntry& entry) { return entry.id == replica; });
  kill(replica);
  spread_region();
}

void FakeRegion::freeze_region(NodeId id, bool frozen) {
  nodes_.at(id).frozen_region = frozen ? std::optional(region_) : std::nullopt;
  spread_region();
}

void FakeRegion::spread_region() {
  for (auto& [id, node] : nodes_) {
    if (node.hub) node.hub->set_region(node.frozen_region.value_or(region_), id_);
    if (node.hub) look(node);
    if (node.recorder) node.recorder->set_region(node.frozen_region.value_or(region_), id_, node.witness);
  }
}

void FakeRegion::note_packet(NodeId server, bool unpoliced) {
  Node& node = nodes_.at(server);
  node.last_packet = local(node);
  node.unpoliced = unpoliced;
}

void FakeRegion::stop_traffic() {
  for (auto& [id, node] : nodes_) node.traffic.clear();
}

void FakeRegion::stop_traffic(NodeId server) {
  Node& node = nodes_.at(server);
  node.traffic.clear();
  node.talkers.clear();
  node.ceilings.clear();
}

Second FakeRegion::clock_of(NodeId id) {
  Node& node = nodes_.at(id);
  return (node.hub ? node.hub->clock() : node.recorder->clock()).second_at(local(node));
}

void FakeRegion::name(const NamedGroup& group) {
  for (auto& [id, node] : nodes_) {
    if (node.hub) node.hub->name_groups({&group, 1});
  }
}

template <typename Result, typename Call>
absl::StatusOr<Result> FakeRegion::await(std::uint16_t replica, Call call, Duration patience) {
  std::optional<absl::StatusOr<Result>> result;
  const Instant now = local(nodes_.at(allocator_id(replica)));
  if (const auto horizon = hub(replica).horizon(now); !horizon.ok()) return horizon.status();
  call(now, [&](absl::StatusOr<Result> answer) { result = std::move(answer); });
  for (const Instant deadline = now_ + patience; !result && now_ < deadline;) run(10ms);
  check(result.has_value(), "a call is answered in time");
  return *result;
}

absl::StatusOr<UsagePage> FakeRegion::usage(std::uint16_t replica, const UsageSubject& subject, Span span) {
  return await<UsagePage>(replica,
                          [&](Instant now, auto done) { hub(replica).usage(now, subject, span, done); });
}

Explanation FakeRegion::explain(std::uint16_t replica, Serial serial, Span span) {
  return await<Explanation>(replica,
                            [&](Instant now, auto done) { hub(replica).explain(now, serial, span, done); })
      .value();
}

wire::Answer::Holder FakeRegion::holder(std::uint16_t replica, const wire::Question::Holder& question) {
  return await<wire::Answer::Holder>(
             replica, [&](Instant now, auto done) { hub(replica).holder(now, question, done); })
      .value();
}

ForeignUsageReport FakeRegion::foreign_usage() {
  return await<ForeignUsageReport>(0,
                                   [&](Instant now, auto done) {
                                     hub(0).list_foreign_usage(
                                         now,
                                         [done](Instant, const ForeignUsageReport& report) { done(report); });
                                   })
      .value();
}

ForeignUsageReport FakeRegion::decide(consensus::RegionId region, bool discard) {
  wire::Question::Decision decision;
  decision.set_region(region);
  decision.set_discard(discard);
  const auto call = [&](Instant now, auto done) {
    const auto pass_on = [done](Instant, const ForeignUsageReport& report) { done(report); };
    check(hub(0).decide_foreign_usage(now, decision, std::nullopt, pass_on).ok(),
          "every server can be asked");
  };
  return await<ForeignUsageReport>(0, call, 2s).value();
}

RatePage FakeRegion::rates(std::uint16_t replica, const RateQuery& query, std::optional<Second> second) {
  const auto call = [&](Instant now, auto done) { hub(replica).rates(now, second, query, done); };
  return await<RatePage>(replica, call, 10s).value();
}

Rates FakeRegion::losing_caps(Second second) {
  const auto call = [&](Instant now, auto done) {
    hub(0).losing_caps(now, second, [done](Instant, Rates rates, std::size_t) { done(std::move(rates)); });
  };
  return await<Rates>(0, call, 10s).value();
}

Busiest FakeRegion::busiest(std::uint16_t replica) {
  return await<Busiest>(replica, [&](Instant now, auto done) { hub(replica).busiest(now, done); }).value();
}

}  // namespace tidegate::telemetry
