#pragma once

#include <span>

#include "telemetry/lines.h"
#include "telemetry/storage/database.h"

namespace tidegate::telemetry {

// A cap went short because a silent server held part of it.
struct Stranding {
  Key key = 0;
  std::uint16_t server = 0;
};

// What a replica saw stranded while it owned the slices. Throws StorageError.
class StrandingLog {
 public:
  explicit StrandingLog(Database& database);

  void append(Second second, std::span<const Stranding> strandings);
  [[nodiscard]] wire::Answer answer(const wire::Question::Detail& question);

 private:
  Database& database_;
};

}  // namespace tidegate::telemetry
