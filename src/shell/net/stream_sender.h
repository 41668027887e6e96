#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/node_id.h"
#include "net/endpoint.h"
#include "net/event_loop.h"

namespace tidegate {

// Sends frames over one TCP connection for each peer, each frame after its length (4 bytes, big-endian). A
// connection that fails or stalls is dropped with all that it had queued, and the next frame opens another.
class StreamSender {
 public:
  // Makes the frame that opens a connection, and proves that its sender has the cluster key.
  using Greeter = std::function<std::string(NodeId to)>;

  StreamSender(EventLoop& loop, Greeter greeter) : loop_(loop), greeter_(std::move(greeter)) {}
  StreamSender(const StreamSender&) = delete;
  StreamSender& operator=(const StreamSender&) = delete;
  ~StreamSender();

  // Returns false if the frame was dropped at once.
  bool queue(NodeId to, const Endpoint& address, std::string frame);

  // Writes what has been queued since the last call, as far as the sockets take it.
  void flush();

 private:
  struct Stream {
    Fd socket;
    Endpoint address;
    Instant opened;
    bool established = false;
    bool blocked = false;  // The loop is waiting for the socket to take more.
    std::deque<std::string> pieces;
    std::size_t written = 0;  // Of the first piece.
    std::size_t queued_bytes = 0;
  };

  [[nodiscard]] Stream* stream_to(NodeId to, const Endpoint& address);
  [[nodiscard]] Stream* connect_to(NodeId to, const Endpoint& address);
  void append(Stream& stream, std::string frame);
  void consume(Stream& stream, std::size_t bytes);
  void on_ready(NodeId to);
  void write(NodeId to, Stream& stream);
  void drop(NodeId to);

  EventLoop& loop_;
  Greeter greeter_;
  std::map<NodeId, Stream> streams_;
  std::map<NodeId, Instant> last_attempts_;
  std::vector<NodeId> unflushed_;
  std::size_t queued_bytes_ = 0;
};

}  // namespace tidegate
