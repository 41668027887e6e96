#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "config/commands.h"
#include "node/allocator_node.h"
#include "node/fleet_health.h"
#include "node/server_node.h"

namespace tidegate::test {

// Three whole allocators and three whole servers, wired as the daemons wire them, on disks that a test may
// swap. Each message and each write takes one step.
class SmallRegion : public testing::Test {
 protected:
  static constexpr Duration kStep = 500us;

  struct Host final : Outbox, consensus::Disk, ServerDisk {
    using Done = consensus::Disk::Done;

    Host(SmallRegion& test, NodeId self) : test(test), self(self) {}

    // Runs `task` in the next step in which this process is awake.
    void later(std::function<void()> task) { due.push_back(std::move(task)); }
    void visit(const auto& action) {
      if (allocator) action(*allocator);
      if (server) action(*server);
    }
    void send(NodeId to, const wire::Envelope& message) override {
      wire::Envelope stamped = message;
      visit([&](const auto& node) { node.stamp(stamped); });
      Host& peer = test.hosts.at(to);
      if (peer.frozen || (test.filter && !test.filter(self, to, stamped))) return;
      peer.later([&peer, from = self, stamped] {
        peer.visit([&](auto& node) {
          if (node.admits(peer.test.now, from, stamped)) node.receive(peer.test.now, from, stamped);
        });
      });
    }
    void write(consensus::DiskWrite write, Done done) override {
      log.apply(write);
      offload(absl::OkStatus, done);
    }
    void save_snapshot(consensus::Blob bytes, Done done) override {
      log.snapshot = bytes;
      offload(absl::OkStatus, done);
    }
    void load_snapshot(Loaded done) override {
      later([=, this] { done(test.now, log.snapshot); });
    }
    void offload(std::function<absl::Status()> job, Done done) override {
      later([=, this] { done(test.now, job()); });
    }
    std::uint64_t recall() override { return recalled; }
    void remember(std::uint64_t number) override { recalled = has_memory ? number : recalled; }
    std::string recall_copy() override { return copy; }
    void remember_copy(const std::string& bytes) override { copy = has_memory ? bytes : copy; }
    std::string read(const std::string& name) override { return records[name]; }
    void write(const std::string& name, std::string bytes, Done done) override {
      if (is_full || bytes.size() > room)
        return offload([] { return absl::ResourceExhaustedError("full"); }, done);
      records[name] = std::move(bytes);
      offload(absl::OkStatus, done);
    }

    SmallRegion& test;
    NodeId self;
    consensus::DiskContents log;
    std::map<std::string, std::string> records;
    std::uint64_t recalled = 0;  // As after a reboot, unless a test sets it.
    std::string copy;
    bool has_memory = false;
    bool is_full = false;         // No record can be written.
    std::size_t room = SIZE_MAX;  // For one record.
    bool frozen = false;
    std::vector<std::function<void()>> due;
    std::optional<AllocatorNode> allocator;
    std::optional<ServerNode> server;
    absl::Status exit_status;
  };

  SmallRegion() {
    for (const NodeId id : all) hosts.try_emplace(id, *this, id);
  }

  Host& a(int index) { return hosts.at(allocators.at(index)); }
  Host& s(int index) { return hosts.at(servers.at(index)); }

  void start(const std::vector<NodeId>& ids, consensus::ReplicaOptions options = {}) {
    for (const NodeId id : ids) {
      kill({id});
      Host& host = hosts.at(id);
      options.self = id;
      options.seed = random();
      options.peers = allocators;
      options.unix_ms = unix_ms() + wall_clocks_ahead / 1ms;
      options.region_time_wait = region_time_wait;
      options.snapshot_after_bytes = snapshot_after_bytes;
      if (id.role == Role::kAllocator) {
        host.allocator.emplace(now, options, host.log, host, host);
      } else {
        host.server.emplace(now, ServerOptions{.id = id, .seeds = all, .seed = options.seed, .disk = host},
                            host);
      }
    }
  }

  void kill(const std::vector<NodeId>& ids) {
    for (const NodeId id : ids) {
      Host& host = hosts.at(id);
      host.due.clear();
      host.allocator.reset();
      host.server.reset();
      host.frozen = false;
    }
  }

  // Creates a region on empty disks, and starts the servers that do not run.
  void found(Level level = newest_level()) {
    for (const NodeId id : allocators) hosts.at(id).log = {};
    start(allocators, {.bootstrap = bootstrap_of(small_region(level), unix_ms())});
    for (const NodeId id : servers) {
      if (!hosts.at(id).server) start({id});
    }
    run(3s);
  }

  void run(Duration span) {
    for (const Instant end = now + span; now < end; now += kStep) {
      for (auto& [id, host] : hosts) {
        if (host.frozen) continue;
        for (const auto& task : std::exchange(host.due, {})) task();
        host.visit([&](auto& node) {
          if (now >= node.next_deadline()) node.tick(now);
        });
        if (!host.allocator || host.allocator->failure().ok()) continue;
        host.exit_status = host.allocator->failure();
        kill({id});
      }
    }
  }

  absl::Status await(const auto& call) {
    std::optional<absl::Status> outcome;
    call(outcome);
    while (!outcome) run(kStep);
    return *outcome;
  }

  absl::Status save(const wire::GroupChange& change, int replica = 0) {
    return await([&](auto& outcome) {
      a(replica).allocator->submit(now, batch({change}), [&](Instant, const auto& result) {
        outcome = result.ok() ? to_status(*result) : result.status();
      });
    });
  }

  absl::Status read(int replica) {
    return await([&](auto& outcome) {
      a(replica).allocator->read(now, [&](Instant, const absl::Status& status) { outcome = status; });
    });
  }

  // What a0 would tell `--wait` of its newest version.
  bool is_newest_binding() {
    const AllocatorNode& node = *a(0).allocator;
    return is_binding(node.status(now), node.region(), node.applied_version());
  }

  Duration wall_clocks_ahead{};  // Of the nodes that start.
  Duration region_time_wait{};
  [[nodiscard]] std::int64_t unix_ms() const { return 1'800'000'000'000 + (now - Instant{}) / 1ms; }

  const std::vector<NodeId> allocators{allocator_id(0), allocator_id(1), allocator_id(2)};
  const std::vector<NodeId> servers{server_id(0), server_id(1), server_id(2)};
  const std::vector<NodeId> all{allocators[0], allocators[1], allocators[2],
                                servers[0],    servers[1],    servers[2]};
  std::size_t snapshot_after_bytes = consensus::ReplicaOptions{}.snapshot_after_bytes;
  std::function<bool(NodeId from, NodeId to, const wire::Envelope&)> filter;  // False drops it.
  Instant now{1h};
  std::mt19937_64 random{1};
  std::map<NodeId, Host> hosts;
};

}  // namespace tidegate::test
