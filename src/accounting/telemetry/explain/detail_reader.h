#pragma once

#include <optional>
#include <vector>

#include "telemetry/explain/server_log.h"

namespace tidegate::telemetry {

// Reads a server's answer about one group from its log, a few minutes of history at a time.
class DetailReader {
 public:
  // The server has recorded the seconds before `recorded_until`.
  DetailReader(ServerLog& log, const wire::Question::Detail& question, Second recorded_until);

  // The last step returns the answer. Throws StorageError.
  [[nodiscard]] std::optional<wire::Answer> step();

 private:
  void read(Second second);

  ServerLog& log_;
  KeyRange keys_;
  Span span_;
  std::optional<std::vector<wire::Spell>> spells_;
  Second next_ = 0;  // The first that is yet to be read.
  std::vector<Line> lines_;
  std::vector<Line> ceilings_;
  std::vector<Talker> talkers_;
};

}  // namespace tidegate::telemetry
