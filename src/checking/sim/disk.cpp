#include "sim/disk.h"

#include "base/check.h"

namespace tidegate::sim {
namespace {

constexpr Duration kSlowestWrite = 500ms;
constexpr Duration kLongestJob = 20ms;

}  // namespace

void Disk::write(consensus::DiskWrite write, Done done) {
  check(!unsynced_write_, "one write is in flight at a time");
  unsynced_write_ = std::move(write);
  after(latency(), [this, done = std::move(done)] {
    if (room().ok()) contents.apply(*unsynced_write_);
    unsynced_write_.reset();
    complete(done, room());
  });
}

void Disk::save_snapshot(consensus::Blob snapshot, Done done) {
  check(!unsynced_snapshot_, "one snapshot is saved at a time");
  unsynced_snapshot_ = std::move(snapshot);
  after(latency() + latency(), [this, done = std::move(done)] {
    if (room().ok()) contents.snapshot = unsynced_snapshot_;
    unsynced_snapshot_.reset();
    complete(done, room());
  });
}

void Disk::load_snapshot(Loaded done) {
  after(latency(), [this, done = std::move(done)] {
    post_([done, snapshot = contents.snapshot](Instant now) { done(now, snapshot); });
  });
}

void Disk::offload(std::function<absl::Status()> job, Done done) {
  after(world_.up_to(kLongestJob),
        [this, job = std::move(job), done = std::move(done)] { complete(done, job()); });
}

void Disk::crash() {
  ++crashes_;
  if (unsynced_write_ && room().ok() && world_.random.chance(0.5)) contents.apply(*unsynced_write_);
  if (unsynced_snapshot_ && room().ok() && world_.random.chance(0.5)) contents.snapshot = unsynced_snapshot_;
  unsynced_write_.reset();
  unsynced_snapshot_.reset();
}

void Disk::suffer(Trouble trouble, TrueTime until) {
  trouble_ = trouble;
  trouble_until_ = until;
}

void Disk::after(Duration latency, std::function<void()> step) {
  world_.events.call_after(latency, [this, crashes = crashes_, step = std::move(step)] {
    if (crashes == crashes_) step();
  });
}

Duration Disk::latency() {
  const Duration usual =
      delay + world_.conditions.disk_latency / 2 + world_.up_to(world_.conditions.disk_latency);
  if (suffers(Trouble::kStuck)) return trouble_until_ - world_.now() + usual;
  return suffers(Trouble::kSlow) ? usual + world_.up_to(kSlowestWrite) : usual;
}

bool Disk::suffers(Trouble trouble) const { return trouble == trouble_ && world_.now() < trouble_until_; }

absl::Status Disk::room() const {
  return suffers(Trouble::kFull) ? absl::ResourceExhaustedError("the disk is full") : absl::OkStatus();
}

void Disk::complete(Done done, absl::Status status) {
  post_([done = std::move(done), status = std::move(status)](Instant now) { done(now, status); });
}

}  // namespace tidegate::sim
