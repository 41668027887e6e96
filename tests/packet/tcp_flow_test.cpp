#include <gtest/gtest.h>

#include "packet/frames.h"
#include "packet/ip.h"

namespace tidegate {
namespace {

TcpFlow flow_of(std::string ip) {
  PacketHeader header;
  EXPECT_EQ(parse_ip(bytes_of(ip), header), PacketFault::kNone);
  EXPECT_EQ(tcp_flow_of(bytes_of(ip)), header.tcp_flow);
  return header.tcp_flow;
}

std::string ipv4(unsigned protocol, const std::string& payload, unsigned fragment = 0x4000) {
  return big_endian(0x4500, 2) + big_endian(20 + payload.size(), 2) + big_endian(fragment, 4) +
         big_endian(0x4000 + protocol, 2) + std::string(10, '\1') + payload;
}

std::string ipv6(unsigned next, const std::string& payload) {
  return big_endian(0x6000'0000, 4) + big_endian(payload.size(), 2) + big_endian(next << 8U, 2) +
         std::string(32, '\1') + payload;
}

TEST(TcpFlow, FollowsThePortsAndNothingAfterThem) {
  EXPECT_GT(flow_of(ipv4(6, "abcd")), kUnknownFlow);
  EXPECT_EQ(flow_of(ipv4(6, "abcd")), flow_of(ipv4(6, "abcdefgh")));
  EXPECT_EQ(flow_of(ipv4(6, "abcd")), flow_of(ipv6(6, "abcdefgh")));
  EXPECT_NE(flow_of(ipv4(6, "abcd")), flow_of(ipv4(6, "abce")));
  EXPECT_EQ(flow_of(ipv4(17, "abcd")), kNotTcp);
  EXPECT_EQ(flow_of(ipv6(17, "abcd")), kNotTcp);
}

TEST(TcpFlow, CoversQuicByEitherPort) {
  for (const std::string& ports : {big_endian(443, 2) + "ab", "ab" + big_endian(443, 2)}) {
    EXPECT_GT(flow_of(ipv4(17, ports)), kUnknownFlow);
    EXPECT_GT(flow_of(ipv6(17, ports)), kUnknownFlow);
    EXPECT_EQ(flow_of(ipv4(17, ports, 0)), kNotTcp) << "its fragments would be another flow";
    EXPECT_EQ(flow_of(ipv4(17, ports.substr(0, 2))), kNotTcp);
    EXPECT_EQ(flow_of(ipv4(1, ports)), kNotTcp);
  }
}

TEST(TcpFlow, IsUnknownWhereThePortsCannotBeRead) {
  EXPECT_EQ(flow_of(ipv4(6, "abc")), kUnknownFlow);
  EXPECT_EQ(flow_of(ipv6(6, "")), kUnknownFlow);
  EXPECT_EQ(flow_of(ipv4(6, "abcd", 0x2000)), kUnknownFlow);
  EXPECT_EQ(flow_of(ipv4(6, "abcd", 185)), kUnknownFlow);
  EXPECT_EQ(flow_of(ipv6(44, "abcdefgh")), kUnknownFlow);
  EXPECT_EQ(tcp_flow_of({}), kUnknownFlow);
}

}  // namespace
}  // namespace tidegate
