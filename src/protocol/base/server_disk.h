#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "absl/status/status.h"
#include "base/time.h"

namespace tidegate {

// A server's durable storage: a few records, each known by a name that would do for a file, and each
// replaced whole. Like any disk it may come back empty or old, and it cannot tell that it is old.
class ServerDisk {
 public:
  using Done = std::function<void(Instant now, const absl::Status& status)>;

  virtual ~ServerDisk() = default;

  // What is synced, or nothing if the record is missing, damaged or another server's. It may block, so call
  // it only while the node is being constructed.
  [[nodiscard]] virtual std::string read(const std::string& name) = 0;

  // Does not block. Success means synced. Each record has one write in flight at most, and one that fails, or
  // is cut short by a crash, has taken effect wholly or not at all. `done` runs later on the event loop, as a
  // message would: never from within the call, and never once the node is gone.
  virtual void write(const std::string& name, std::string bytes, Done done) = 0;

  // One number in the machine's memory, for the server's next process. Unlike a record, it changes at once,
  // and is never an old one. It may be lost, as in a reboot, and is then zero.
  [[nodiscard]] virtual std::uint64_t recall() { return 0; }
  virtual void remember(std::uint64_t /*number*/) {}

  // The same for a copy of one record.
  [[nodiscard]] virtual std::string recall_copy() { return {}; }
  virtual void remember_copy(const std::string& /*bytes*/) {}
};

}  // namespace tidegate
