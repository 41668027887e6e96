#include "consensus/world.h"

#include <fmt/format.h>

#include <algorithm>

#include "consensus/snapshots/snapshot_format.h"

namespace tidegate::consensus {

// One machine: its process, if that runs, and its disk.
class World::Host final : public Outbox, public Disk, public ServerDisk {
 public:
  using Done = Disk::Done;

  Host(World& world, NodeId id) : world_(world), id_(id) {}

  void start(bool trust_disk, Index last_applied) {
    const WorldOptions& world = world_.options_;
    if (id_.role == Role::kServer) {
      witness.emplace(world_.random_(), *this, *this);
      return;
    }
    ReplicaOptions options{
        .self = id_,
        .seed = world_.random_(),
        .trust_disk = trust_disk,
        .latecomers_wait = world.latecomers_wait,
        .last_applied = last_applied,
        .snapshot_after_bytes = world.snapshot_after_bytes,
        .snapshot_chunk_bytes = std::min<std::size_t>(world.snapshot_after_bytes / 8, 256 << 10),
        .snapshot_check_gap = world.snapshot_check_gap};
    for (int i = 0; i < world.replicas; ++i)
      options.peers.push_back(allocator_id(static_cast<std::uint16_t>(i)));
    routes_ = {options.peers.begin(), options.peers.end()};
    if (id_.index < world.replicas && world_.history_.empty()) {
      options.bootstrap = {
          options.peers, fmt::format("create {} {}", std::string("01234567", world.replicas), world.servers)};
    }
    machine.emplace([this](std::size_t position, const std::string& command) {
      world_.on_apply(position, command, replica->applied_index() + 1);
    });
    replica.emplace(world_.now_, options, contents, *this, *machine, *this);
    rearm();
    if (world.attests) keep_attesting();
  }

  void keep_attesting() {
    later(world_.now_ + 20ms, [this] {
      world_.attest(id_);
      keep_attesting();
    });
  }

  // Each write in flight has taken effect or not, at random.
  void kill() {
    for (auto& [number, effect] : std::exchange(in_flight_, {})) {
      if (fault != DiskFault::kFull && world_.chance(0.5)) effect();
    }
    ++life_;
    replica.reset();
    witness.reset();
    tick_at_ = kNever;
    paused_until = kLongAgo;
  }

  // Runs a task in this life of the process, once it is awake.
  void later(Instant time, Task task) {
    world_.at(time, [this, life = life_, task = std::move(task)]() mutable {
      if (life != life_) return;
      if (world_.now_ < paused_until) {
        later(paused_until + world_.up_to(1ms), std::move(task));
        return;
      }
      task();
      rearm();
    });
  }

  void deliver(NodeId from, const wire::ConsensusMessage& message) {
    if (replica) replica->receive(world_.now_, from, message);
    if (witness) witness->receive(world_.now_, from, message);
  }

  void rearm() {
    if (!replica || replica->next_deadline() >= tick_at_) return;
    tick_at_ = std::max(replica->next_deadline(), world_.now_);
    later(tick_at_, [this, due = tick_at_] {
      if (due != tick_at_) return;
      tick_at_ = kNever;
      replica->tick(world_.now_);
      if (!replica->failure().ok()) world_.violations_.push_back(replica->failure().ToString());
    });
  }

  // A replica starts out knowing where the founders are, and nobody else.
  void send(NodeId to, const wire::Envelope& message) override {
    if (replica && machine && !routes_.contains(to)) {
      const Region& region = machine->region();
      for (const RosterEntry& server : region.servers) routes_.insert(server.id);
      for (const auto* list : {&region.replicas, &region.next_replicas, &replica->introduced()}) {
        for (const ReplicaEntry& entry : *list) routes_.insert(entry.id);
      }
      if (!routes_.contains(to)) return;
    }
    world_.transmit(id_, to, message.consensus());
  }

  void write(DiskWrite write, Done done) override {
    store([this, write = std::move(write)] { contents.apply(write); }, std::move(done), 1);
  }

  void save_snapshot(Blob snapshot, Done done) override {
    store([this, snapshot = std::move(snapshot)] { contents.snapshot = snapshot; }, std::move(done), 10);
  }

  void load_snapshot(Loaded done) override {
    later(world_.now_ + world_.up_to(5ms), [this, done = std::move(done)] {
      const absl::Status status =
          contents.snapshot ? open_snapshot(*contents.snapshot).status() : absl::OkStatus();
      status.ok() ? done(world_.now_, contents.snapshot) : done(world_.now_, status);
    });
  }

  void offload(std::function<absl::Status()> job, Done done) override {
    later(world_.now_ + world_.up_to(20ms),
          [this, job = std::move(job), done = std::move(done)] { done(world_.now_, job()); });
  }

  std::string read(const std::string& /*name*/) override { return record; }

  void write(const std::string& /*name*/, std::string bytes, Done done) override {
    store([this, bytes = std::move(bytes)] { record = bytes; }, std::move(done), 1);
  }

  DiskContents contents;
  std::string record;
  DiskFault fault = DiskFault::kNone;
  Instant paused_until = kLongAgo;
  std::optional<ListMachine> machine;
  std::optional<Replica> replica;
  std::optional<Witness> witness;

 private:
  void store(Task effect, Done done, int cost) {
    in_flight_[++writes_] = std::move(effect);
    const Duration time = world_.options_.disk_time;
    finish_at(world_.now_ + time + world_.up_to(time * cost), writes_, std::move(done));
  }

  void finish_at(Instant time, std::uint64_t number, Done done) {
    later(time, [this, number, done = std::move(done)] {
      if (fault == DiskFault::kStuck) {
        finish_at(world_.now_ + 20ms, number, done);
        return;
      }
      const Task effect = std::move(in_flight_.extract(number).mapped());
      if (fault == DiskFault::kNone) effect();
      done(world_.now_,
           fault == DiskFault::kNone ? absl::OkStatus() : absl::ResourceExhaustedError("the disk is full"));
    });
  }

  World& world_;
  NodeId id_;
  std::set<NodeId> routes_;
  std::uint64_t life_ = 0;
  Instant tick_at_ = kNever;
  std::uint64_t writes_ = 0;
  std::map<std::uint64_t, Task> in_flight_;
};

namespace {

NodeId replica_id(int index) { return allocator_id(static_cast<std::uint16_t>(index)); }

}  // namespace

World::World(WorldOptions options) : options_(options), random_(options.seed) {
  const auto add = [&](NodeId id) { hosts_[id] = std::make_unique<Host>(*this, id); };
  for (int i = 0; i < kReplicaSlots; ++i) add(replica_id(i));
  for (int i = 0; i < options.servers; ++i) add(server_id(static_cast<std::uint16_t>(i)));
  for (const auto& [id, host] : hosts_) {
    if (id.role == Role::kServer || id.index < options.replicas) host->start(false, 0);
  }
}

World::~World() = default;

Duration World::up_to(Duration span) { return Duration(random_() % (span.count() + 1)); }

bool World::chance(double probability) {
  return static_cast<double>(random_() % 1'000'000) < probability * 1e6;
}

void World::run_for(Duration span) {
  run_until([] { return false; }, span);
}

bool World::run_until(const std::function<bool()>& done, Duration limit) {
  const Instant end = now_ + limit;
  while (!done()) {
    if (events_.empty() || events_.begin()->first > end) {
      now_ = end;
      return false;
    }
    const auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
  }
  return true;
}

void World::transmit(NodeId from, NodeId to, const wire::ConsensusMessage& message) {
  if (message.has_heartbeat()) on_lead(from, message.heartbeat().term());
  if (filter && !filter(from, to, message)) return;
  if (!hosts_.contains(to) || cuts_.contains({from, to}) || chance(options_.loss)) return;

  // A repeat may come much later, and reach the next life of the process.
  for (const bool repeat : {false, true}) {
    if (repeat && !chance(options_.duplication)) return;
    at(arrival(from, to, message, repeat), [this, from, to, message] {
      Host& receiver = host(to);
      if (now_ < receiver.paused_until) {
        receiver.later(now_, [&receiver, from, message] { receiver.deliver(from, message); });
      } else {
        receiver.deliver(from, message);
        receiver.rearm();
      }
    });
  }
}

Instant World::arrival(NodeId from, NodeId to, const wire::ConsensusMessage& message, bool repeat) {
  if (options_.stream_rate == 0 || !is_streamed(message))
    return now_ + options_.delay + up_to(repeat ? 1s : options_.jitter);
  Instant& free_at = streams_free_at_[{from, to}];
  free_at = std::max(free_at, now_) +
            Duration(1s) * static_cast<std::int64_t>(message.ByteSizeLong()) / options_.stream_rate;
  return free_at + options_.delay;
}

void World::on_lead(NodeId replica, Term term) {
  std::set<NodeId>& leaders = leaders_[term];
  if (leaders.insert(replica).second && leaders.size() > 1)
    violations_.push_back(fmt::format("term {} has two leaders", term));
}

void World::attest(NodeId replica) {
  Host& attester = host(replica);
  Replica& node = attester.replica.value();
  const ListMachine& own = attester.machine.value();
  const Horizon horizon = node.poll_witnesses(now_);
  if (own.commands().size() < history_.size()) node.note_applied_elsewhere(now_);
  if (!node.witnesses_of_loss().empty()) violations_.emplace_back("a sound log was taken for an old one");

  // Nobody believes one that is not, or will not be, of the region.
  const auto stays = [&](const Region& region) {
    const auto lists = [&](const auto& list) {
      return std::ranges::count(list, replica, &ReplicaEntry::id) > 0;
    };
    return lists(region.replicas) && (region.next_replicas.empty() || lists(region.next_replicas));
  };
  if (!stays(own.region()) || !stays(newest_.region())) return;
  for (std::size_t position = own.commands().size(); position < fates_.size(); ++position) {
    const Fate& fate = fates_[position];
    if ((fate.applied_at < horizon.as_of && fate.index > horizon.unapplied) ||
        (fate.acknowledged_at < horizon.as_of && fate.index > horizon.acknowledged)) {
      violations_.push_back(
          fmt::format("{} attested without {:.20}", to_string(replica), history_[position]));
      return;
    }
  }
}

void World::on_apply(std::size_t position, const std::string& command, Index index) {
  if (position < history_.size()) {
    if (history_[position] != command)
      violations_.push_back(fmt::format("{:.20} was lost", history_[position]));
    return;
  }
  history_.push_back(command);
  fates_.push_back({index, now_});
  newest_.apply(command);
  if (!command.starts_with('#')) return;
  if (!applied_.insert(command).second)
    violations_.push_back(fmt::format("{:.20} was applied twice", command));
  if (refused_.contains(command))
    violations_.push_back(fmt::format("{:.20} was applied after its refusal", command));
}

void World::start(NodeId node, bool trust_disk, Index last_applied) {
  if (!running(node)) host(node).start(trust_disk, last_applied);
}

void World::kill(NodeId node) { host(node).kill(); }

void World::stop_server(NodeId server) {
  Region region;
  for (int i = 0; i < options_.replicas; ++i) region.replicas.push_back({replica_id(i)});
  host(server).witness.value().leave(region);
  kill(server);
}

void World::pause(NodeId node, Duration span) { host(node).paused_until = now_ + span; }

bool World::running(NodeId node) const { return host(node).replica || host(node).witness; }

void World::isolate(NodeId node) {
  for (const auto& [other, host] : hosts_) {
    cut(node, other);
    cut(other, node);
  }
}

DiskContents& World::disk(int replica) { return host(replica_id(replica)).contents; }

void World::set_disk_fault(int replica, DiskFault fault) { host(replica_id(replica)).fault = fault; }

std::string& World::server_disk(int server) {
  return host(server_id(static_cast<std::uint16_t>(server))).record;
}

void World::set_server_disk_fault(int server, DiskFault fault) {
  host(server_id(static_cast<std::uint16_t>(server))).fault = fault;
}

World::Outcome World::submit(int replica, std::string command) {
  if (command.empty() || command.starts_with('#')) command.insert(0, fmt::format("#{}", ++submitted_));
  auto outcome = std::make_shared<std::optional<absl::Status>>();
  const auto done = [this, command, outcome](Instant, const absl::StatusOr<std::string>& result) {
    if (*outcome) violations_.emplace_back("a callback ran twice");
    *outcome = result.status();
    if (result.ok() && history_.at(std::stoul(*result)) != command)
      violations_.emplace_back("a result went to the wrong caller");
    if (result.ok()) {
      fates_.at(std::stoul(*result)).acknowledged_at = now_;
      shown_ = std::max(shown_, std::stoul(*result) + 1);
    }
    if (result.ok() || absl::IsDeadlineExceeded(result.status())) return;
    refused_.insert(command);
    if (applied_.contains(command))
      violations_.push_back(fmt::format("{:.20} was applied and refused", command));
  };
  Host& origin = host(replica_id(replica));
  origin.later(now_, [this, &origin, command, done] {
    if (origin.replica) origin.replica->submit(now_, command, done);
  });
  return outcome;
}

World::Outcome World::read(int replica) {
  auto outcome = std::make_shared<std::optional<absl::Status>>();
  Host& origin = host(replica_id(replica));
  origin.later(now_, [this, &origin, outcome] {
    if (!origin.replica) return;
    // A poll lets a replica apply a command before its leader does, though not show it to a caller.
    const std::size_t known = options_.attests ? shown_ : history_.size();
    origin.replica->read(now_, [this, &origin, outcome, known](Instant, const absl::Status& status) {
      *outcome = status;
      if (!status.ok()) return;
      if (origin.machine->commands().size() < known) violations_.emplace_back("a read was stale");
      shown_ = std::max(shown_, origin.machine->commands().size());
    });
  });
  return outcome;
}

bool World::succeeds(const Outcome& outcome) {
  return run_until([&] { return outcome->has_value(); }, 4s) && outcome->value().ok();
}

Replica& World::replica(int index) { return host(replica_id(index)).replica.value(); }

const ListMachine& World::machine(int index) const { return host(replica_id(index)).machine.value(); }

std::optional<int> World::leader() {
  std::optional<int> found;
  for (int i = 0; i < kReplicaSlots; ++i) {
    if (!running(replica_id(i)) || !replica(i).is_leader()) continue;
    if (!found || replica(i).status().term > replica(*found).status().term) found = i;
  }
  return found;
}

int World::settle() {
  const auto settled = [&] {
    const std::optional<int> leading = leader();
    std::size_t servers = 0;
    for (const auto& [id, host] : hosts_) {
      if (host->witness) ++servers;
      if (host->replica && !host->replica->is_current()) return false;
    }
    return leading && (servers == 0 || replica(*leading).status().witnesses == servers);
  };
  for (int step = 0; step < 200; ++step) {
    run_for(50ms);
    if (settled()) return leader().value_or(-1);
  }
  return -1;
}

std::string World::describe() {
  std::string text;
  for (int i = 0; i < kReplicaSlots; ++i) {
    if (!running(replica_id(i))) continue;
    const ReplicaStatus status = replica(i).status();
    text += fmt::format("a{}: {} current={} term={} last={} applied={} snapshot={} witnesses={} members=", i,
                        status.phase, status.current, status.term, status.last_index, status.applied_index,
                        status.snapshot_index, status.witnesses);
    for (const MemberStatus& member : status.members)
      text += fmt::format("{}{}", member.id.index, member.voter ? "" : "?");
    text += " " + status.problem + "\n";
  }
  return text;
}

}  // namespace tidegate::consensus
