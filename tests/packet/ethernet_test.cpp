#include "packet/ethernet.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

#include <string>

namespace tidegate::ethernet {
namespace {

// `rest` follows the two addresses.
bool passes_as_link_control(const char* rest) {
  const std::string frame =
      std::string(12, '\2') + absl::HexStringToBytes(absl::StrReplaceAll(rest, {{" ", ""}}));
  const auto bytes = std::as_bytes(std::span(frame));
  PacketHeader header;
  return parse(bytes, header) == PacketFault::kNotIp && is_link_control(bytes);
}

TEST(Ethernet, ProtocolsThatEndAtTheNextHopAreLinkControl) {
  for (const char* const frame : {"8809 0101", "88cc 0207", "0026 424203 000000", "05dc fefe03 831b01",
                                  "8870 fefe03 831b01", "8100 0007 0032 aaaa03 00000c 010b"})
    EXPECT_TRUE(passes_as_link_control(frame)) << frame;
}

TEST(Ethernet, FramesThatCanCarryIpAreNotLinkControl) {
  for (const char* const frame : {"8847 000641ff 45", "8864 1100", "88e5 0000", "88e7 0000",
                                  "0032 aaaa03 000000 0800", "0032 aaaa03 0000f8 0800", "0032 060603 450000",
                                  "0026 4242", "8100 0001 8100 0002 8100 0003 8809 0101"})
    EXPECT_FALSE(passes_as_link_control(frame)) << frame;
}

}  // namespace
}  // namespace tidegate::ethernet
