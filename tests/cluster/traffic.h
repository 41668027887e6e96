#pragma once

#include <cmath>
#include <string>
#include <vector>

#include "client/api_client.h"
#include "cluster/patience.h"
#include "net/datagram_batch.h"
#include "net/peer.h"
#include "packet/vxlan.h"

namespace tidegate {

// Far longer than anything should take, so that only a real failure runs into it.
inline constexpr Duration kPatience = 30s;

inline constexpr Address kMember = Address::ipv4(0x64400001);
inline constexpr Address kOutsider = Address::ipv4(0xc6336407);

inline GroupDefinition group_with_cap(Rate cap) {
  return {.name = "acme", .limits = {.caps = {cap, cap}}, .members = {Prefix::single(kMember)}};
}

// A packet for the group's member, which carries `mark`.
inline std::string vxlan_datagram(std::uint32_t length, std::uint32_t mark = 0) {
  std::string datagram(kVxlanOverhead + length, '.');
  build_vxlan({kOutsider, kMember, length}, std::as_writable_bytes(std::span(datagram)));
  std::memcpy(&datagram[vxlan_payload_offset(Family::kIpv4)], &mark, sizeof mark);
  return datagram;
}

inline std::uint32_t mark_of(const std::string& datagram) {
  std::uint32_t mark = 0;
  std::memcpy(&mark, &datagram[vxlan_payload_offset(Family::kIpv4)], sizeof mark);
  return mark;
}

// A next hop.
class Sink {
 public:
  // A packet that is lost here, while the reader waits for a core, makes a right bill look too high.
  Sink() { enlarge_buffers(socket_, 256 << 20); }

  [[nodiscard]] std::string address() const { return Endpoint::of_socket(socket_.get()).to_string(); }

  // All that has arrived so far.
  const std::vector<std::string>& arrivals() {
    do {
      for (const std::string_view datagram : batch_.read(socket_)) arrivals_.emplace_back(datagram);
    } while (batch_.was_full());
    return arrivals_;
  }

  void forget() {
    arrivals();
    arrivals_.clear();
  }

  // Whether a packet sent to `data_port` comes out here unchanged, within a few tries.
  bool gets_packet_via(const std::string& data_port, std::uint32_t length = 1250) {
    const std::string datagram = vxlan_datagram(length, ++probes_ + kFirstProbeMark);
    return wait_until(kPatience, [&] {
      send_datagram(Endpoint::parse(data_port).value(), datagram);
      return wait_until(500ms, [&] { return std::ranges::count(arrivals(), datagram) > 0; });
    });
  }

 private:
  static constexpr std::uint32_t kFirstProbeMark = 1'000'000'000;

  Fd socket_ = bind_udp(Endpoint::loopback(0)).value();
  DatagramBatch batch_{16, 16384};
  std::vector<std::string> arrivals_;
  std::uint32_t probes_ = 0;
};

// Nothing may have reached the sink before. A second of the cap is 1,000 of these packets.
inline void expect_flood_is_cut_to_10_mbps(const std::string& data_port, Sink& sink) {
  const Instant start = local_now();
  for (std::uint32_t mark = 0; mark < 6000; ++mark) {
    send_datagram(Endpoint::parse(data_port).value(), vxlan_datagram(1250, mark));
    if (mark % 10 == 0) std::this_thread::sleep_for(1ms);
    sink.arrivals();
  }
  std::this_thread::sleep_for(400ms);
  std::vector<std::uint32_t> marks;
  std::ranges::transform(sink.arrivals(), std::back_inserter(marks), mark_of);
  EXPECT_FALSE(marks.empty());
  EXPECT_LE(marks.size(), 1010 * std::ceil(to_seconds(local_now() - start)));
  EXPECT_TRUE(std::ranges::is_sorted(marks));
}

// The status of a GET without a token, or 0 if no answer came.
inline int http_status(const std::string& url, const std::string& path) {
  const auto response = http::Connection::create(url, {}).value()->send({.method = "GET", .path = path}, 5s);
  return response.ok() ? response->status : 0;
}

}  // namespace tidegate
