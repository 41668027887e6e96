#pragma once

#include "policy/shaper.h"

namespace tidegate {

// Treats a slice or a pool whose traffic is mostly TCP as one central shaper would.
//
// TCP needs a queue to keep a share busy after it has backed off, where other traffic would only fill the
// queue. And TCP never offers more than it is given, so only its queue shows that it wants more.
//
// But many short connections do not back off, and their trains overflow so short a queue between lulls. So
// the gauge works out what that queue would waste, and gives back as much of the usual buffer as it takes.
class TcpGauge {
 public:
  // `bytes` have been offered to `shaper`, or to a lane at which packets wait for `lane_wait`.
  void count(Instant now, double bytes, bool is_tcp, const Shaper& shaper, Duration lane_wait = {});

  [[nodiscard]] double part() const { return tcp_part_; }
  [[nodiscard]] bool is_mostly_tcp() const { return tcp_part_ > 0.5F; }

  // Whether it has lately had so much that a cap could miss its floor without it.
  [[nodiscard]] bool has_tcp() const { return is_mostly_tcp() || counted_at_ < notable_until_; }

  // The longest recent pause after which TCP went on. On a long path, each window is a train.
  [[nodiscard]] Duration pause() const { return is_mostly_tcp() ? from_seconds(pause_) : 0s; }

  // How many times its rate the traffic counts as demand. Shares then move to where the queues are longest,
  // until all are alike.
  [[nodiscard]] double pressure() const;

  // TCP is about to wait for a slice of `rate`, though the cap has room. Its windows come at the speed of its
  // link, so its mean rate says nothing of the slice that it needs, and a wait ends its slow start for good.
  // So it asks for a multiple, again and again, up to the `cap`. Slower flows are left to the pool.
  void want_more(Instant now, double rate, double cap);
  [[nodiscard]] float wanted(Instant now) const { return now < wanted_until_ ? wanted_ : 0; }
  [[nodiscard]] Instant wanted_until() const { return wanted_until_; }

  // For a share that has nothing behind it to take what overflows. Rates are in bytes a second.
  void adapt(Limits& limits, double share, double cap) const;

 private:
  void count_waste(double gap, double bytes, double share);

  float tcp_part_ = 0.5;  // Of the latest bytes. So the first packet decides, until more have come.
  float pause_ = 0;
  float wait_ = 0;  // Seconds, on average.
  // Seconds of the share. The first two are of a short queue, whatever the real one is.
  float backlog_ = 0;
  float overflow_ = 0;  // That no lull has had a use for yet.
  float margin_ = 0;    // That the buffer needs beyond such a queue.
  float wanted_ = 0;
  Instant wanted_until_ = kLongAgo;
  Instant counted_at_ = kLongAgo;
  Instant notable_until_ = kLongAgo;
};

}  // namespace tidegate
