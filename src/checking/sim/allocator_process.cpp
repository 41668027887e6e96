#include "sim/allocator_process.h"

#include "lease/ballots.h"
#include "session/service.h"
#include "sim/random_planner.h"

#include <utility>

namespace tidegate::sim {
namespace {

// Of restless threads.
constexpr Duration kLongestCalm = 20ms;
constexpr Duration kLongestThreadStall = 2ms;

}  // namespace

AllocatorProcess::AllocatorProcess(World& world, Network& network, Identity identity,
                                   std::vector<ReplicaEntry> seeds, consensus::ReplicaOptions options)
    : Process(world, network, std::move(identity), std::move(seeds)),
      disk(world, [this](Step step) { post(std::move(step)); }),
      options_(std::move(options)) {
  for (SliceThreadId id = 0; id < slice_threads_for(world.conditions.slice_threads.count); ++id)
    cores_.emplace_back(world, *this, id);
  if (world.conditions.slice_threads.restless) unsettle_now_and_then();
}

void AllocatorProcess::unsettle_now_and_then() {
  world().events.call_after(world().up_to(kLongestCalm), [this] {
    unsettle_now_and_then();
    const auto any_thread = [this] {
      return static_cast<SliceThreadId>(world().random.below(cores_.size()));
    };
    cores_[any_thread()].stall(world().up_to(kLongestThreadStall));
    const auto shard = static_cast<ShardId>(world().random.below(world().conditions.shards.count));
    post([this, shard, thread = any_thread()](Instant now) { node_->slices().move(now, shard, thread); });
  });
}

void AllocatorProcess::boot(Instant now, std::uint64_t seed) {
  options_.self = identity().name;
  options_.seed = seed;
  options_.peers = seed_names();
  node_.emplace(now, options_, disk.contents, disk, static_cast<Outbox&>(*this), world().conditions.shards);
  options_.bootstrap.reset();
  if (world().conditions.random_planner) node_->slices().set_planner(random_planner(seed));
  if (!cores_.empty()) node_->slices().use_threads(*this);
  for (SliceThreadId id = 0; id < cores_.size(); ++id) cores_[id].start(node_->slices().thread(id));
}

void AllocatorProcess::share(SharedCores& cores) {
  using enum SharedCores::Priority;
  processor()->share(cores, kRaised);
  for (SliceThreadId id = 0; id < cores_.size(); ++id)
    cores_[id].share(cores, id == kReceivingThread ? kRaised : kUsual);
}

// The worst order: the shards go on before the node can learn that its clock has stood still.
void AllocatorProcess::thaw() {
  for (SliceCore& core : cores_) core.thaw();
}

bool AllocatorProcess::steer(NodeId from, const std::string& bytes) {
  if (cores_.empty()) return false;
  cores_[kReceivingThread].deliver(from, bytes);
  return true;
}

void AllocatorProcess::crash() {
  disk.crash();
  for (SliceCore& core : cores_) core.crash();
  node_.reset();
}

void AllocatorProcess::observe(Instant now) {
  if (!has_been_ready() && node_->serving(now)) {
    lost_disk = false;
    report_ready();
  }
  if (!node_->replica().failure().ok()) {
    world().report({"replica failure", identity().address + ": " + node_->replica().failure().ToString(),
                    world().now()});
  }
  if (world().tracing()) trace_state(now);
}

void AllocatorProcess::trace_state(Instant now) {
  for (const std::string& news : node_->take_news()) world().trace("{} {}", identity().address, news);
  const consensus::ReplicaStatus status = node_->replica().status();
  const ShardSet owned = node_->owned_shards(now);
  const std::string owning = fmt::format(", the owner of shards {}{}", lease::list_of(owned),
                                         node_->slices().allocating() ? "" : ", waiting for servers");
  std::string text = fmt::format("{} in term {}{}{}{}{}", status.phase, status.term,
                                 node_->serving(now) ? "" : ", not serving", owned.any() ? owning : "",
                                 status.problem.empty() ? "" : ": ", status.problem);
  if (text == traced_state_) return;
  world().trace("{} is {} (log {}, applied {})", identity().address, text, status.last_index,
                status.applied_index);
  traced_state_ = std::move(text);
}

}  // namespace tidegate::sim
