#include "sim/record_disk.h"

#include "base/check.h"

namespace tidegate::sim {

void RecordDisk::write(const std::string& name, std::string bytes, Done done) {
  check(unsynced_.emplace(name, std::move(bytes)).second, "one write of a record is in flight at a time");
  const Duration latency = from_seconds(to_seconds(world_.conditions.disk_latency) * (0.5 + random_.unit()));
  world_.events.call_after(latency + delay, [this, name, crashes = crashes_, done = std::move(done)] {
    if (crashes != crashes_) return;
    contents[name] = std::move(unsynced_.extract(name).mapped());
    post_([done](Instant now) { done(now, absl::OkStatus()); });
  });
}

void RecordDisk::crash() {
  ++crashes_;
  for (auto& [name, bytes] : std::exchange(unsynced_, {})) {
    if (random_.chance(0.5)) contents[name] = std::move(bytes);
  }
}

}  // namespace tidegate::sim
