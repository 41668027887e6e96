#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "base/address.h"
#include "base/node_id.h"
#include "net/event_loop.h"
#include "net/stream_seal.h"

namespace tidegate {

inline constexpr std::size_t kLongestStreamFrame = std::size_t{128} << 20;

// Accepts the connections of StreamSenders and cuts them into frames. Until a connection has proved that it
// has the key (net/stream_seal.h) it gets a few bytes of memory, and only while it is among the newest such
// strangers.
class StreamListener {
 public:
  // Takes what came of a frame, and returns whether the connection may go on. It also gets a refusal when a
  // connection breaks the framing or fails its proof.
  using FrameHandler = std::function<bool(const Opened& opened)>;

  // `sessions` must outlive it.
  StreamListener(EventLoop& loop, Fd listener, Sessions& sessions, FrameHandler handler);
  StreamListener(const StreamListener&) = delete;
  StreamListener& operator=(const StreamListener&) = delete;
  ~StreamListener();

  // When a part of a frame last came, if the rest is still awaited.
  [[nodiscard]] Instant frame_arriving_at() const { return frame_arriving_at_; }

  [[nodiscard]] const Fd& listener() const { return listener_; }
  [[nodiscard]] bool is_connected(NodeId sender) const { return by_sender_.contains(sender); }

 private:
  using Serial = std::uint64_t;

  struct Stream {
    Fd socket;
    Address host;
    std::optional<NodeId> sender;  // As its greeting says.
    StreamAnswerer answerer;
    bool proven = false;
    std::string partial;  // The start of a frame, from its length on.
  };

  void accept_one();
  void read(Serial serial);
  [[nodiscard]] bool take_frames(Serial serial, Stream& stream, std::string_view& bytes);
  [[nodiscard]] bool take_greeting(Serial serial, Stream& stream, std::string_view bytes);
  [[nodiscard]] bool take_proof(Serial serial, Stream& stream, std::string_view bytes);
  void add_stranger(Serial serial, std::optional<NodeId> claim);
  [[nodiscard]] bool drop_a_stranger();
  void drop_one_of(const std::set<Serial>& strangers);
  void drop(Serial serial);

  EventLoop& loop_;
  Fd listener_;
  NodeId self_;
  Sessions& sessions_;
  FrameHandler handler_;
  std::string block_;
  Serial next_serial_ = 0;
  Instant frame_arriving_at_ = kLongAgo;
  std::map<Serial, Stream> streams_;
  std::map<std::optional<NodeId>, std::set<Serial>> strangers_;  // By whom they claim to be.
  std::map<NodeId, Serial> by_sender_;  // A sender's newly proven connection replaces its old one.
};

}  // namespace tidegate
