#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/timers.h"
#include "ledger/ledger.h"
#include "session/path_gauge.h"
#include "wire/outbox.h"

namespace tidegate {

// The next datagram from an allocator to one server, to which all its threads add.
class JointDatagram {
 private:
  friend class JointSender;

  // When it should leave; kNever if it is empty.
  [[nodiscard]] Instant departure() const;

  std::shared_ptr<DatagramCount> count_ = std::make_shared<DatagramCount>();
  std::atomic<std::uint32_t> awaited_ = 0;  // A bit for each thread that has yet to read the server's frames.
  Published<Instant> departed_at_{kLongAgo};

  std::mutex mutex_;      // For the rest.
  std::string messages_;  // A serialized SliceBundle. Bytes cross between cores faster than messages.
  NodeId route_;
  std::uint32_t copies_ = 1;
  Instant due_ = kNever;
  Duration patience_{};
  bool has_frames_ = false;
  bool answers_ = false;
  std::optional<PathGauge> path_;  // One thread's view, from which it is labelled.
};

// One thread's part in sending JointDatagrams. The last thread that had frames of a server's datagram sends
// the answers of all, so the server gets as many datagrams as one thread would send. See
// journal/joint-datagrams.md.
class JointSender {
 public:
  // How and when the messages of one add() are to be sent.
  struct Terms {
    NodeId route;
    Instant due;
    Duration patience{};  // They wait for other threads' messages at most this much longer.
    std::uint32_t copies = 1;
    const PathGauge* path = nullptr;  // If they are frames.
    bool answers = false;             // The thread has just heard the server.
  };

  // `datagrams` is by the server's index.
  JointSender(NodeId self, std::uint32_t thread, std::span<JointDatagram> datagrams, Outbox& outbox)
      : self_(self), thread_(thread), datagrams_(datagrams), outbox_(outbox), alarms_(datagrams.size()) {}

  // That thread is being handed frames of this server, and will call finish().
  void expect(ServerIndex server, std::uint32_t thread) { datagrams_[server].awaited_ |= 1U << thread; }

  // This thread has read such frames, and adds its answers before the next flush().
  void finish(ServerIndex server) { finished_.push_back(server); }

  // A datagram that becomes full leaves at once.
  void add(Instant now, ServerIndex server, const Terms& terms,
           std::span<wire::SliceMessage* const> messages);

  // Sends whatever is due, of the datagrams in which this thread has had a part.
  void flush(Instant now);
  [[nodiscard]] Instant next_deadline() const { return finished_.empty() ? timers_.next() : kLongAgo; }

  [[nodiscard]] Instant departed_at(ServerIndex server) const {
    return datagrams_[server].departed_at_.get();
  }
  [[nodiscard]] std::shared_ptr<DatagramCount> count(ServerIndex server) const {
    return datagrams_[server].count_;
  }

 private:
  struct Alarm {
    Instant wake_at = kNever;
  };

  static void take_terms(JointDatagram& datagram, const Terms& terms);
  void send(Instant now, ServerIndex server, std::unique_lock<std::mutex>& lock);  // It unlocks.

  NodeId self_;
  std::uint32_t thread_;
  std::span<JointDatagram> datagrams_;
  Outbox& outbox_;
  std::vector<ServerIndex> finished_;
  std::vector<Alarm> alarms_;  // By server.
  Timers<ServerIndex> timers_;
  std::string leaving_;  // It is kept only for its memory.
};

}  // namespace tidegate
