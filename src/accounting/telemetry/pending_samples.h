#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "telemetry/explain/server_log.h"

namespace tidegate::telemetry {

// A server's traffic since its last sample.
struct Sample {
  std::vector<Line> lines;      // In any order, and a key may repeat.
  std::vector<Talker> talkers;  // Likewise.
  Condition condition;
  bool stopping = false;       // It has stopped forwarding, on purpose.
  bool incomplete = false;     // It also forwarded bytes that it could not put down to any group.
  bool unconfirmed = false;    // Some of the forwarded bytes may not have left, or be another group's.
  std::vector<Line> ceilings;  // As `lines`, which include their traffic.
  std::optional<Line> between_groups;
  Instant last_packet = kLongAgo;  // It has forwarded nothing since.
  bool unpoliced = false;          // It was open to all packets, which a router's kernel forwards by itself.
  Second unconfirmed_before = 0;   // For so many earlier seconds, bytes may not have left either.

  [[nodiscard]] bool is_doubtful() const { return incomplete || unconfirmed; }  // Its bill needs a gap.
  void add_earlier(const Sample& earlier);
};

// The newest samples of a server that cannot file them yet, for want of its file or of the region's time.
class PendingSamples {
 public:
  struct Held {
    Instant taken;
    Sample sample;
  };

  // The region's seconds most likely start when the wall clock's do, so that is when samples are due.
  PendingSamples(Instant started, Duration wall_time);

  [[nodiscard]] Instant next_sample() const { return next_sample_; }
  void set_next_sample(Instant time) { next_sample_ = time; }
  void hold(Instant taken, Sample sample);

  // The samples have all that was forwarded since then.
  [[nodiscard]] Instant from() const { return from_; }
  [[nodiscard]] Instant until() const;  // Or a little later.
  [[nodiscard]] bool has_lost_some() const { return has_lost_some_; }
  [[nodiscard]] bool end_an_idle_run() const;  // The server has stopped, and had forwarded nothing.
  [[nodiscard]] std::deque<Held> take();

 private:
  Instant from_;
  Instant next_sample_;
  std::deque<Held> held_;
  std::size_t lines_ = 0;
  bool has_lost_some_ = false;
};

}  // namespace tidegate::telemetry
