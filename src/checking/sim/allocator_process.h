#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "node/allocator_node.h"
#include "sim/disk.h"
#include "sim/process.h"
#include "sim/slice_core.h"

namespace tidegate::sim {

// An allocator replica with its disk and its slice threads.
class AllocatorProcess final : public Process, private SliceHost {
 public:
  // `options.bootstrap` is used at the first start only.
  AllocatorProcess(World& world, Network& network, Identity identity, std::vector<ReplicaEntry> seeds,
                   consensus::ReplicaOptions options);

  // Null while it is down. Call what is not const only from a step given to post().
  [[nodiscard]] AllocatorNode* node() { return node_ ? &*node_ : nullptr; }
  [[nodiscard]] bool serving() const { return node_ && node_->serving(now()); }
  [[nodiscard]] bool leads() const { return node_ && node_->replica().is_leader(); }
  [[nodiscard]] std::size_t owned_shards() const { return node_ ? node_->owned_shards(now()).count() : 0; }
  [[nodiscard]] std::uint64_t leader_term() const { return node_ ? node_->leader_term() : 0; }

  void share(SharedCores& cores) override;

  Disk disk;
  std::optional<consensus::DiskContents> saved_disk;
  bool lost_disk = false;  // It was wiped or rewound, and has not served since.

 private:
  void boot(Instant now, std::uint64_t seed) override;
  void crash() override;
  void receive(Instant now, NodeId from, const wire::Envelope& message) override {
    node_->receive(now, from, message);
  }
  void tick(Instant now) override { node_->tick(now); }
  [[nodiscard]] Instant next_deadline() const override { return node_->next_deadline(); }
  void begin_stop(Instant now) override { node_->leave(now); }
  [[nodiscard]] bool has_stopped(Instant) const override { return node_->has_left(); }
  [[nodiscard]] const Region& region() const override { return node_->region(); }
  [[nodiscard]] std::uint64_t region_changes() const override { return node_->region_changes(); }
  [[nodiscard]] std::vector<ReplicaEntry> introduced() const override { return node_->introduced(); }
  void observe(Instant now) override;

  void thaw() override;
  [[nodiscard]] bool steer(NodeId from, const std::string& bytes) override;

  [[nodiscard]] SliceThreadId thread_count() const override {
    return static_cast<SliceThreadId>(cores_.size());
  }
  [[nodiscard]] Outbox& outbox(SliceThreadId thread) override { return cores_[thread]; }
  void wake_thread(SliceThreadId thread) override { cores_[thread].wake_soon(); }
  [[nodiscard]] Duration time_used(SliceThreadId thread) const override { return cores_[thread].time_used(); }
  void flush_node() override {}

  void unsettle_now_and_then();
  void trace_state(Instant now);

  consensus::ReplicaOptions options_;
  std::deque<SliceCore> cores_;
  std::optional<AllocatorNode> node_;
  std::string traced_state_;
};

}  // namespace tidegate::sim
