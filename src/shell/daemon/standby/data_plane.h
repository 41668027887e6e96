#pragma once

#include <cstdint>
#include <optional>

#include "enforce/bucket.h"
#include "monitor/monitor.h"

namespace tidegate::standby {

// What a takeover needs of the way in which a server forwards packets. Its buckets and its counts of bytes
// must lie in memory that outlives the process.
class DataPlane {
 public:
  virtual ~DataPlane() = default;

  // Names that memory, among the machine's processes.
  [[nodiscard]] virtual std::uint64_t id() const = 0;

  // Returns whether this process could begin to forward at once. It is asked again and again.
  [[nodiscard]] virtual bool prepare() = 0;

  // ---- For the predecessor's memory

  // Returns whether it has found that, and can read it. The next two need it.
  [[nodiscard]] virtual bool find_earlier(std::uint64_t id) = 0;

  // Sees to it that no more of its packets leave, whether they have paid or not.
  virtual void fence_earlier() = 0;

  [[nodiscard]] virtual const Bucket* earlier_bucket(CapId cap) = 0;  // Null if it is lost.

  // On any thread, once that process has gone. `recorded` is its last mark, if it has left an estate.
  [[nodiscard]] virtual std::optional<LeftoverUsage> take_earlier_usage(RecordMark recorded) = 0;
};

}  // namespace tidegate::standby
