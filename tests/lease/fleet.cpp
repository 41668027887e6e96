#include "lease/fleet.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <ranges>

#include "wire/levels.h"

namespace tidegate::lease {
namespace {

// It is empty, and finishes no write. The region's simulator has disks that work.
ServerDisk& blank_disk() {
  static struct : ServerDisk {
    std::string read(const std::string& /*name*/) override { return {}; }
    void write(const std::string& /*name*/, std::string /*bytes*/, Done /*done*/) override {}
  } disk;
  return disk;
}

}  // namespace

class Fleet::Node final : public Outbox {
 public:
  Node(Fleet& fleet, NodeId id) : id(id), fleet_(fleet) {}

  void send(NodeId to, const wire::Envelope& message) override { fleet_.transmit(id, to, message.lease()); }

  [[nodiscard]] Instant now() const {
    const Duration span = std::max(fleet_.now_, stopped_until) - started;
    return Instant{span + (slow ? 0s : span / kDriftDivisor)};
  }
  [[nodiscard]] Duration true_time(Instant local) const {
    const Duration span = local.time_since_epoch();
    return started + (slow ? span : span - span / (kDriftDivisor + 1));
  }

  NodeId id;
  Duration started{};
  bool slow = false;  // Every clock is at one end of the drift allowance or the other.
  double loss = 0;
  Duration delay{};
  Duration paused_until{};
  Duration stopped_until{};
  Duration timer = Duration::max();
  std::uint64_t version = 1;
  std::optional<NodeId> leader;
  std::unique_ptr<LeaseClient> client;
  std::unique_ptr<LeaseService> service;

 private:
  Fleet& fleet_;
};

Fleet::Fleet(const FleetOptions& options) : shards_{options.shards}, random_(options.seed) {
  region_.tolerated_dead = options.tolerated_dead;
  region_.roster_version = 1;
  region_.level = newest_level();
  for (std::uint16_t i = 0; i < options.servers; ++i) region_.servers.push_back({server_id(i)});
  for (std::uint16_t i = 0; i < options.replicas; ++i) region_.replicas.push_back({allocator_id(i)});
  for (const RosterEntry& entry : region_.servers) start(entry.id);
  for (const ReplicaEntry& entry : region_.replicas) start(entry.id);
  elect(allocator_id(0));
}

Fleet::~Fleet() = default;

void Fleet::start(NodeId id) {
  if (!nodes_.contains(id)) nodes_[id] = std::make_unique<Node>(*this, id);
  Node& started = node(id);
  started.started = now_;
  started.paused_until = started.stopped_until = now_;
  started.slow = chance(0.5);
  const Instant now = started.now();
  if (id.role == Role::kServer) {
    started.client = std::make_unique<LeaseClient>(now, id, random_(), blank_disk(), started);
    started.client->set_region(region_);
  } else {
    started.service = std::make_unique<LeaseService>(now, id, random_(), shards_, started);
    started.service->set_region(now, region_);
    started.service->set_consensus(now, true, started.leader);
  }
  set_version(id, started.version);
}

void Fleet::kill(NodeId id) {
  node(id).client.reset();
  node(id).service.reset();
}

void Fleet::pause(NodeId id, Duration span) { node(id).paused_until = now_ + span; }

void Fleet::pause_machine(NodeId id, Duration span) {
  pause(id, span);
  node(id).started += span;
  node(id).stopped_until = now_ + span;
  checks_waived_ = true;
}

void Fleet::set_loss_of(NodeId id, double loss) { node(id).loss = loss; }

void Fleet::set_delay_of(NodeId id, Duration delay) { node(id).delay = delay; }

void Fleet::need_token_debt(NodeId replica, Duration debt, ShardSet shards) {
  Node& owner = node(replica);
  owner.service->need_token_debt(owner.now(), debt, shards);
  after_event(owner);
}

void Fleet::leave(NodeId replica) {
  node(replica).service->leave(node(replica).now());
  after_event(node(replica));
}

std::vector<std::string> Fleet::take_news(std::uint16_t replica) const {
  std::vector<std::string> lines;
  node(allocator_id(replica)).service->news().move_to(lines);
  return lines;
}

void Fleet::cut(NodeId one, NodeId other) {
  mute(one, other);
  mute(other, one);
}

void Fleet::elect(std::optional<NodeId> leader) {
  for (const auto& [id, each] : nodes_) {
    if (id.role == Role::kAllocator) hint(id, leader);
  }
}

void Fleet::hint(NodeId replica, std::optional<NodeId> leader) {
  Node& told = node(replica);
  told.leader = leader;
  if (told.service) told.service->set_consensus(told.now(), true, leader);
  after_event(told);
}

void Fleet::set_region(const Region& region) {
  region_ = region;
  for (const auto& [id, each] : nodes_) {
    if (each->client) each->client->set_region(region);
  }
  set_region_of_replicas(region);
}

void Fleet::set_region_of_replicas(const Region& region) {
  for (const auto& [id, each] : nodes_) set_region_of(id, region);
}

void Fleet::set_region_of(NodeId replica, const Region& region) {
  Node& told = node(replica);
  if (told.service) told.service->set_region(told.now(), region);
  after_event(told);
}

void Fleet::hold_back(NodeId replica) {
  Node& told = node(replica);
  told.service->set_consensus(told.now(), false, std::nullopt);
  after_event(told);
}

void Fleet::set_restart_bound(NodeId replica, std::uint64_t version) {
  Node& told = node(replica);
  told.service->set_restart_bound(told.now(), version);
  after_event(told);
}

void Fleet::set_greeted(NodeId server, bool greeted) {
  Node& told = node(server);
  told.client->set_greeted(told.now(), greeted);
  after_event(told);
}

bool Fleet::judge_clock(NodeId server, bool wall_clock_jumped) {
  Node& told = node(server);
  const bool in_doubt = told.client->judge_clock(told.now(), wall_clock_jumped);
  after_event(told);
  return in_doubt;
}

bool Fleet::take_suspicion(NodeId server) { return node(server).client->take_suspicion(); }

void Fleet::set_override(NodeId server, const Override& override) {
  checks_waived_ = true;
  Node& told = node(server);
  told.client->set_override(told.now(), override);
  after_event(told);
}

void Fleet::set_version(NodeId id, std::uint64_t version) {
  Node& told = node(id);
  told.version = version;
  if (told.client) told.client->set_version(told.now(), version);
  if (told.service) told.service->set_version(version);
  after_event(told);
}

bool Fleet::chance(double probability) {
  return static_cast<double>(random_() % 1'000'000) < probability * 1e6;
}

Duration Fleet::up_to(Duration limit) { return Duration{random_() % (limit.count() + 1)}; }

void Fleet::transmit(NodeId from, NodeId to, const wire::LeaseMessage& message) {
  ++messages;
  if (on_send) on_send(from, message);
  reminders += message.has_reminder() ? 1 : 0;
  largest_message = std::max(largest_message, message.ByteSizeLong());
  if (network.loses_reminders && message.has_reminder()) return;
  if (!nodes_.contains(to) || muted_.contains({from, to}) || chance(network.loss)) return;
  if (const double loss = std::max(node(from).loss, node(to).loss); loss > 0 && chance(loss)) return;
  events_.emplace(now_ + network.delay + node(from).delay + node(to).delay + up_to(network.jitter),
                  Event{to, from, message});
  if (chance(network.replay)) events_.emplace(now_ + up_to(2s), Event{to, from, message});
}

void Fleet::run(Duration span) {
  run_until([] { return false; }, span);
}

Duration Fleet::run_until(const std::function<bool()>& done, Duration limit) {
  const Duration began = now_;
  while (!done()) {
    if (events_.empty() || events_.begin()->first > began + limit || testing::Test::HasFatalFailure()) {
      now_ = began + limit;
      break;
    }
    step();
  }
  return now_ - began;
}

void Fleet::step() {
  auto next = events_.extract(events_.begin());
  now_ = next.key();
  const Event& event = next.mapped();
  Node& target = node(event.to);
  if (!event.message && now_ < target.timer) return;
  if (now_ < target.paused_until) {
    next.key() = target.paused_until;
    events_.insert(std::move(next));
    return;
  }
  if (event.message) {
    if (target.client) target.client->receive(target.now(), event.from, *event.message);
    if (target.service) target.service->receive(target.now(), event.from, *event.message);
  } else {
    target.timer = Duration::max();
    if (target.client) target.client->tick(target.now(), true);
    if (target.service) target.service->tick(target.now());
  }
  after_event(target);
}

void Fleet::after_event(Node& node) {
  if (!is_running(node.id)) return;
  if (node.client && !checks_waived_) observe_server(node);
  if (node.service) {
    for (const OwnerLease& change : node.service->take_owner_lease_changes()) {
      if (!checks_waived_ && change.ballot != 0)
        observe_replica(node, node.service->owner_lease(std::countr_zero(change.shards.to_ullong())));
    }
  }
  ASSERT_FALSE(now_ < vouched_until_ && now_ < headless_until_) << "vouched and headless at " << now_.count();

  const Instant deadline = node.client ? node.client->next_deadline() : node.service->next_deadline();
  const Duration timer = std::max(now_, node.true_time(deadline)) + 10ns;
  if (timer >= node.timer) return;
  node.timer = timer;
  events_.emplace(timer, Event{node.id});
}

void Fleet::observe_server(const Node& node) {
  const LeaseTerms& terms = node.client->terms();
  vouched_until_ = std::max(vouched_until_, node.true_time(terms.vouched_until));
  headless_until_ = std::max(headless_until_, node.true_time(terms.headless_until));
  if (terms.lease == 0) return;
  check_fencing(node, terms);
  // A gap counts as a part of the spell, which no proof of silence may touch.
  follow(spells_[node.id.index], terms.lease, node.true_time(terms.lease_until), at_least(kPledgeDelay));
  ASSERT_LE(terms.short_lease_until, terms.lease_until);
  // Each process counts its short leases from one.
  if (node.now() < terms.short_lease_until) {
    follow(short_spells_[node.id.index], terms.lease + terms.short_lease,
           node.true_time(terms.short_lease_until), 0s);
  }
}

// While an owner lease lasts, no heartbeat that was sent since its start renews a lease without bringing its
// ballot.
void Fleet::check_fencing(const Node& node, const LeaseTerms& terms) {
  if (node.now() >= terms.lease_until) return;
  const Duration sent = node.true_time(terms.lease_until - at_most(kLeaseLength));
  for (const auto& [shard, won] : won_) {
    for (auto later = won.upper_bound(terms.owner(shard).ballot); later != won.end(); ++later) {
      ASSERT_TRUE(sent <= later->second.from || now_ >= later->second.to)
          << to_string(node.id) << " has not heard of the owner of shard " << shard;
    }
  }
}

void Fleet::follow(std::vector<Spell>& spells, std::uint64_t lease, Duration until,
                   Duration longest_gap) const {
  if (spells.empty() || spells.back().lease != lease) spells.push_back({lease, now_, kNever - Instant{}});
  ASSERT_TRUE(until == spells.back().to || now_ - longest_gap <= spells.back().to)
      << "a lease that had run out resumed";
  ASSERT_LE(until, spells.back().proved_over_by) << "a lease went on after a proof of its silence";
  spells.back().to = until;
}

void Fleet::observe_replica(const Node& node, const OwnerLease& owner_lease) {
  for_each_shard(owner_lease.shards, [&](ShardId shard) {
    Spell& spell = won_[shard].try_emplace(owner_lease.ballot, Spell{.from = now_}).first->second;
    spell.to = node.true_time(owner_lease.until);
  });
  vouched_until_ = std::max(vouched_until_, node.true_time(owner_lease.vouched_until));
  check_proofs(node, owner_lease.silences, spells_);
  check_proofs(node, owner_lease.short_silences, short_spells_);
}

void Fleet::check_proofs(const Node& node, const std::vector<Silence>& silences, Spells& spells) {
  for (const Silence& silence : silences) {
    ++proofs_checked;
    for (Spell& spell : spells[silence.server] | std::views::reverse | std::views::take(4)) {
      ASSERT_TRUE(spell.from > node.true_time(silence.proved_at) ||
                  spell.to <= node.true_time(silence.lease_ended_by))
          << "s" << silence.server << " held a lease across a proof of its silence at " << now_.count();
      if (spell.from <= node.true_time(silence.proved_at))
        spell.proved_over_by = std::min(spell.proved_over_by, node.true_time(silence.lease_ended_by));
    }
  }
}

bool Fleet::is_running(NodeId id) const { return node(id).client || node(id).service; }

const LeaseClient& Fleet::server(std::uint16_t index) const { return *node(server_id(index)).client; }

LeaseState Fleet::lease_state(std::uint16_t server) const {
  const Node& asked = node(server_id(server));
  return asked.client ? asked.client->lease_state(asked.now()) : LeaseState::kStopped;
}

std::size_t Fleet::count(LeaseState lease_state) const {
  return std::ranges::count(region_.servers, lease_state,
                            [&](const auto& entry) { return this->lease_state(entry.id.index); });
}

bool Fleet::is_vouched(std::uint16_t server) const {
  return node(server_id(server)).now() < this->server(server).terms().vouched_until;
}

const LeaseService& Fleet::replica(std::uint16_t index) const { return *node(allocator_id(index)).service; }

Instant Fleet::clock_of(NodeId id) const { return node(id).now(); }

const OwnerLease& Fleet::owner_lease(std::uint16_t replica, ShardId shard) const {
  return this->replica(replica).owner_lease(shard);
}

ShardSet Fleet::owned_shards(std::uint16_t replica) const {
  const Node& asked = node(allocator_id(replica));
  return asked.service ? asked.service->owned_shards(asked.now()) : ShardSet{};
}

bool Fleet::has_owner_lease(std::uint16_t replica) const {
  return owner_lease(replica).ballot != 0 && node(allocator_id(replica)).now() < owner_lease(replica).until;
}

std::optional<Duration> Fleet::proved_silent(std::uint16_t replica, std::uint16_t server) const {
  const std::vector<Silence>& silences = owner_lease(replica).silences;
  const auto proof = std::ranges::find(silences, server, &Silence::server);
  if (proof == silences.end()) return std::nullopt;
  const Spell& last = spells_.at(server).back();
  if (node(allocator_id(replica)).true_time(proof->proved_at) < last.from) return std::nullopt;
  return now_ - last.to;
}

}  // namespace tidegate::lease
