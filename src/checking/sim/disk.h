#pragma once

#include <functional>
#include <optional>
#include <utility>

#include "consensus/disk.h"
#include "sim/world.h"

namespace tidegate::sim {

// A replica's disk. A write takes time, and one that a crash cuts short has happened wholly or not at all.
class Disk final : public consensus::Disk {
 public:
  // Hands a completion to the replica's event loop.
  using Post = std::function<void(std::function<void(Instant now)>)>;

  enum class Trouble : std::uint8_t { kSlow, kStuck, kFull };

  Disk(World& world, Post post) : world_(world), post_(std::move(post)) {}

  void write(consensus::DiskWrite write, Done done) override;
  void save_snapshot(consensus::Blob snapshot, Done done) override;
  void load_snapshot(Loaded done) override;
  void offload(std::function<absl::Status()> job, Done done) override;

  // Settles each write in flight by chance, and forgets every completion.
  void crash();

  void suffer(Trouble trouble, TrueTime until);
  [[nodiscard]] bool is_troubled() const { return delay > 0s || suffers(trouble_); }
  [[nodiscard]] bool has_mishap() const { return suffers(trouble_); }

  // What is synced. Change it only while the replica is down.
  consensus::DiskContents contents;

  Duration delay{};  // Added to each write.

 private:
  // `step` runs once the disk has got round to it, unless the replica has crashed since.
  void after(Duration latency, std::function<void()> step);
  [[nodiscard]] Duration latency();
  [[nodiscard]] bool suffers(Trouble trouble) const;
  [[nodiscard]] absl::Status room() const;
  void complete(Done done, absl::Status status);

  World& world_;
  Post post_;
  std::uint64_t crashes_ = 0;
  std::optional<consensus::DiskWrite> unsynced_write_;
  consensus::Blob unsynced_snapshot_;
  Trouble trouble_ = Trouble::kSlow;
  TrueTime trouble_until_ = -kForever;
};

}  // namespace tidegate::sim
