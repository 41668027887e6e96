#pragma once

#include <gmock/gmock.h>
#include <google/protobuf/io/coded_stream.h>

#include <thread>

#include "cluster/harness.h"
#include "net/clock.h"
#include "net/transport.h"

namespace tidegate {

inline constexpr NodeId kLeft = server_id(0);
inline constexpr NodeId kRight = allocator_id(0);

inline Keyring key_of(char letter) { return Keyring::parse(std::string(32, letter)).value(); }

// Pads a message with a field that no version of it will have.
inline void pad(google::protobuf::MessageLite& message, std::size_t bytes) {
  std::array<std::uint8_t, 16> head{0xfa, 0xff, 0x7f};
  std::uint8_t* const end = google::protobuf::io::CodedOutputStream::WriteVarint32ToArray(bytes, &head[3]);
  ASSERT_TRUE(message.ParseFromString(std::string(head.data(), end) + std::string(bytes, 'x')));
}

inline wire::Envelope lease_message(std::size_t bytes = 0) {
  wire::Envelope message;
  pad(*message.mutable_lease(), bytes);
  return message;
}

inline wire::Envelope feed_message(std::size_t bytes = 0) {
  wire::Envelope message;
  pad(*message.mutable_feed(), bytes);
  return message;
}

inline wire::Envelope slice_message() {
  wire::Envelope message;
  message.mutable_slice();
  return message;
}

class TransportTest : public testing::Test {
 protected:
  struct Arrival {
    Instant time;
    NodeId from;
    wire::Envelope message;
  };

  TransportTest() { left->set_address(kRight, right->address()); }

  // A port that is free for TCP may be taken for UDP, so this tries until both are.
  std::unique_ptr<Transport> open(NodeId self, const Endpoint& listen = Endpoint::loopback(0)) {
    const auto receiver = [this](Instant now, NodeId from, const wire::Envelope& message) {
      arrivals.push_back({now, from, message});
      std::this_thread::sleep_for(handling_time);
    };
    for (int attempt = 0;; ++attempt) {
      auto opened =
          Transport::open(loop, {self, listen, key_of('k'), PortUse::kExclusive, &injected}, receiver);
      if (opened.ok() || attempt == 100) return std::move(opened).value();
    }
  }

  template <typename Condition>
  bool run_until(Condition done) {
    for (const Instant end = local_now() + 20s; !done();) {
      if (local_now() > end) return false;
      left->flush();
      loop.run_once(std::min(right->next_deadline(), local_now() + 5ms));
      right->deliver_waiting();
    }
    return true;
  }

  bool receive(std::size_t count) {
    return run_until([&] { return arrivals.size() >= count; });
  }

  bool refuse(std::uint64_t count) {
    return run_until([&] { return right->counters().messages_refused >= count; });
  }

  std::unique_ptr<Harness> harness = std::make_unique<Harness>();
  LinkFaults* faults = &harness->faults;
  InjectedFaults injected{*harness};
  EventLoop loop;
  std::vector<Arrival> arrivals;
  Duration handling_time{};
  std::unique_ptr<Transport> left = open(kLeft);
  std::unique_ptr<Transport> right = open(kRight);
};

}  // namespace tidegate
