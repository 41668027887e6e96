#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

namespace tidegate {

// The data of one offloaded TCP packet.
struct TcpData {
  std::uint32_t sequence = 0;
  std::uint32_t length = 0;
  bool is_cut = false;  // It is too long to go on as one segment.
};

// Finds the segment size of offloaded TCP flows whose pieces do not arrive.
//
// A router beyond the tunnel may tell a sender to use smaller segments. The server that cuts the sender's
// packets hears nothing of that: the ICMP error may cross another server, and Linux does not pass on a
// packet's segment size. But TCP resends whole numbers of segments. So when bytes that were cut twice come a
// third time, the size is taken to be the greatest common divisor of the lengths of the flow's last two
// packets. A wrong guess only makes smaller pieces.
class SegmentSizes {
 public:
  // Notes a packet of the flow with this hash. Returns the flow's segment size, if one has been found.
  [[nodiscard]] std::optional<std::size_t> observe(std::size_t flow_hash, const TcpData& data);

 private:
  struct Flow {
    std::uint16_t tag = 0;           // Tells apart the flows that share a place. Zero if there is none.
    std::uint16_t segment_size = 0;  // Zero if unknown.
    std::uint32_t last_length = 0;
    std::uint32_t cut_end = 0;        // The sequence number after the last byte that was cut,
    std::uint32_t cut_twice_end = 0;  // and after the last that was cut again when it was resent.
  };

  static void guess_size(Flow& flow, std::uint32_t length);

  std::vector<Flow> flows_;  // By hash. Empty until a packet is cut.
};

}  // namespace tidegate
