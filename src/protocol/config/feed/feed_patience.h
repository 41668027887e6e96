#pragma once

#include <cstddef>

#include "base/time.h"

namespace tidegate {

// How long a server waits for an answer before it asks again. Each repeated request puts another copy on the
// path, so the waits grow with what shows the path to be slow.
class FeedPatience {
 public:
  // How long a source has to deliver deltas that another is known to hold. It is above the replicas' gap
  // between rounds.
  static constexpr Duration kForDeltas = 30ms;

  // The same for a chunk of a table or a piece of a delta.
  static constexpr Duration kForChunk = 100ms;

  // Another replica may have to start a download over, so the first is given a few more chances.
  static constexpr int kChunkRetries = 3;

  // A snapshot may be a second old as it begins, and a change must bind within two.
  static constexpr Duration kSlowLoad = 500ms;

  // So many bytes of deltas have come twice. `is_current` says that the server is not behind.
  void note_repeat(Instant now, std::size_t bytes, bool is_current);

  // A part of a message has come. Returns until when the rest is worth waiting for.
  [[nodiscard]] Instant note_part(Instant at, int unanswered, bool is_current);
  void note_whole_message(Instant now);

  void note_chunk_time(Duration time);
  void note_load_time(Duration time) { was_load_slow_ = time >= kSlowLoad; }
  [[nodiscard]] bool was_load_slow() const { return was_load_slow_; }

  void note_current(Instant now);

  // What a slow path adds to the wait for deltas.
  [[nodiscard]] Duration queue_time() const;

  // The whole waits, after so many requests have gone unanswered.
  [[nodiscard]] Duration for_later_chunk(int unanswered) const;
  [[nodiscard]] Duration for_deltas(int unanswered, bool in_pieces, bool is_current) const;

 private:
  void limit_repeats(Instant now);

  std::size_t repeated_bytes_ = 0;
  Instant last_repeat_ = kLongAgo;
  Duration chunk_time_{};  // Of the last one.
  bool was_load_slow_ = false;
  Instant first_part_ = kNever;  // Of the message that is arriving.
  Instant last_part_ = kLongAgo;
  bool was_message_slow_ = false;  // The last whole one.
};

}  // namespace tidegate
