#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/node_id.h"
#include "net/endpoint.h"
#include "net/event_loop.h"
#include "net/send_window.h"
#include "net/stream_seal.h"

namespace tidegate {

// Sends frames over one TCP connection for each peer, each frame after its length (4 bytes, big-endian). A
// connection that fails or stalls is dropped with all that it had queued, and the next frame opens another.
// Servers seldom need each other's connections, so one between two of them is closed once it is idle.
class StreamSender {
 public:
  // `sessions` must outlive it. Each connection starts with a greeting and a proof: see net/stream_seal.h.
  StreamSender(EventLoop& loop, Sessions& sessions)
      : loop_(loop), self_(sessions.credentials().self), sessions_(sessions) {}
  StreamSender(const StreamSender&) = delete;
  StreamSender& operator=(const StreamSender&) = delete;
  ~StreamSender();

  // Returns false if the payload was dropped at once. A connection to another address is dropped, but one to
  // `spare` only once all that it held has arrived. The spare is also used for a while after TCP has failed
  // at `address`, where datagrams may well pass.
  bool queue(NodeId to, const Endpoint& address, std::string payload,
             const std::optional<Endpoint>& spare = {});

  // The peers for which it does that now, in order.
  [[nodiscard]] std::vector<NodeId> detoured(Instant now) const;

  // Whether no connection to it has come about for a while, or its peer ceases to acknowledge.
  [[nodiscard]] bool is_failing(NodeId to) const;

  // The peers to which it has tried in vain to connect for some seconds, up to now.
  [[nodiscard]] std::vector<NodeId> unconnected(Instant now) const;

  // Writes what has been queued since the last call, as far as the sockets take it.
  void flush();

 private:
  struct Stream {
    Fd socket;
    Endpoint address;
    Instant opened;
    StreamCaller caller;
    Instant idle_at = kNever;  // Only between servers.
    bool established = false;
    std::string answer;
    std::vector<std::string> unsealed;  // Payloads, until the answer is whole.
    bool blocked = false;               // The loop is waiting for the socket to take more.
    std::deque<std::string> pieces;
    std::size_t written = 0;  // Of the first piece.
    std::size_t queued_bytes = 0;
    SendWindow window;

    [[nodiscard]] bool is_proven() const { return answer.size() == caller.answer_bytes(); }
  };

  [[nodiscard]] Stream* stream_to(NodeId to, const Endpoint& address, const std::optional<Endpoint>& spare);
  [[nodiscard]] Stream* connect_to(NodeId to, const Endpoint& address);
  void append(Stream& stream, std::string frame);
  void consume(Stream& stream, std::size_t bytes);
  void on_ready(NodeId to);
  [[nodiscard]] bool read_answer(NodeId to, Stream& stream);
  [[nodiscard]] static std::size_t room_in(Stream& stream);
  void write(NodeId to, Stream& stream);
  void drop_idle(Instant now);
  void drop_after_error(NodeId to, const Stream& stream);
  void note_failure(NodeId to, const Stream& stream);
  void drop(NodeId to);

  EventLoop& loop_;
  NodeId self_;
  Sessions& sessions_;
  std::map<NodeId, Stream> streams_;
  std::map<NodeId, Instant> last_attempts_;
  std::map<NodeId, Instant> unproven_since_;  // The first attempt since the last that succeeded.
  std::map<NodeId, Instant> stalls_until_;
  struct Failure {
    Endpoint address;
    Instant shunned_until;
    bool is_detoured = false;
  };
  std::map<NodeId, Failure> failures_;  // The last of each peer.
  std::vector<NodeId> unflushed_;
  Instant next_idle_at_ = kNever;  // No stream's is earlier.
  std::size_t queued_bytes_ = 0;
};

}  // namespace tidegate
