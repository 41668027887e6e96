#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <cstdint>
#include <cstring>

#include "net/endpoint.h"

namespace tidegate {

// `msg_control` must have room for it.
template <typename Value>
void append_control(msghdr& header, int level, int type, Value value) {
  auto* const control =
      reinterpret_cast<cmsghdr*>(static_cast<char*>(header.msg_control) + header.msg_controllen);
  *control = {.cmsg_len = CMSG_LEN(sizeof value), .cmsg_level = level, .cmsg_type = type};
  std::memcpy(CMSG_DATA(control), &value, sizeof value);
  header.msg_controllen += CMSG_SPACE(sizeof value);
}

inline void append_traffic_class(msghdr& header, const Endpoint& to, std::uint8_t traffic_class) {
  if (traffic_class == 0) return;
  const bool ipv4 = to.host().family == Family::kIpv4;
  append_control<int>(header, ipv4 ? SOL_IP : SOL_IPV6, ipv4 ? IP_TOS : IPV6_TCLASS, traffic_class);
}

}  // namespace tidegate
