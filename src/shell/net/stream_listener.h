#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "base/node_id.h"
#include "net/event_loop.h"

namespace tidegate {

inline constexpr std::size_t kLongestStreamFrame = std::size_t{128} << 20;

// Accepts the connections of StreamSenders and cuts them into frames. Until a connection's greeting has been
// found authentic it gets a few bytes of memory, and only while it is among the newest such strangers.
class StreamListener {
 public:
  // Takes a frame and returns its sender, or nothing if it is not authentic, which ends the connection. It is
  // also called with no bytes when a connection breaks the framing.
  using FrameHandler = std::function<std::optional<NodeId>(std::string_view bytes)>;

  StreamListener(EventLoop& loop, Fd listener, FrameHandler handler);
  StreamListener(const StreamListener&) = delete;
  StreamListener& operator=(const StreamListener&) = delete;
  ~StreamListener();

 private:
  using Serial = std::uint64_t;

  struct Stream {
    Fd socket;
    std::optional<NodeId> sender;
    std::string partial;  // The start of a frame, from its length on.
  };

  void accept_one();
  void read(Serial serial);
  [[nodiscard]] bool take_frames(Serial serial, Stream& stream, std::string_view& bytes);
  void recognise(Serial serial, NodeId sender);
  void drop(Serial serial);

  EventLoop& loop_;
  Fd listener_;
  FrameHandler handler_;
  std::string block_;
  Serial next_serial_ = 0;
  std::map<Serial, Stream> streams_;
  std::set<Serial> strangers_;
  std::map<NodeId, Serial> by_sender_;  // A sender's new connection replaces its old one.
};

}  // namespace tidegate
