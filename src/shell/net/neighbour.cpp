#include "net/neighbour.h"

#include <linux/neighbour.h>
#include <linux/rtnetlink.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <optional>
#include <string>

#include "net/socket.h"

namespace tidegate {
namespace {

// A message of rtnetlink(7).
template <typename Head>
struct Record {
  Head head{};
  std::map<std::uint16_t, std::string> attributes;
};

template <typename Value>
std::string bytes_of(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

// Missing bytes read as zeros.
template <typename Value>
Value read_as(std::string_view bytes) {
  Value value{};
  std::memcpy(&value, bytes.data(), std::min(bytes.size(), sizeof value));
  return value;
}

std::string bytes_of_host(const Address& host) {
  return host.family == Family::kIpv4 ? bytes_of(htobe32(static_cast<std::uint32_t>(host.low)))
                                      : bytes_of(htobe64(host.high)) + bytes_of(htobe64(host.low));
}

// The kernel answers within the call that asks. Every value that is sent here is aligned as it is.
template <typename Head>
std::optional<Record<Head>> ask(std::uint16_t type, const Record<Head>& question) {
  std::string body = bytes_of(question.head);
  for (const auto& [name, value] : question.attributes)
    body += bytes_of(rtattr{static_cast<std::uint16_t>(RTA_LENGTH(value.size())), name}) + value;
  const auto length = static_cast<std::uint32_t>(NLMSG_LENGTH(body.size()));
  std::string bytes = bytes_of(nlmsghdr{length, type, NLM_F_REQUEST}) + body;

  const Fd kernel = open_socket(AF_NETLINK, SOCK_RAW);  // Protocol 0 is NETLINK_ROUTE.
  if (send(kernel.get(), bytes.data(), bytes.size(), 0) < 0) return std::nullopt;
  bytes.resize(8192);
  bytes.resize(std::max<ssize_t>(recv(kernel.get(), bytes.data(), bytes.size(), 0), 0));
  if (bytes.size() < NLMSG_LENGTH(sizeof(Head)) || read_as<nlmsghdr>(bytes).nlmsg_type == NLMSG_ERROR)
    return std::nullopt;

  Record<Head> answer{read_as<Head>(bytes.substr(NLMSG_HDRLEN))};
  for (std::size_t at = NLMSG_SPACE(sizeof(Head)); at + sizeof(rtattr) <= bytes.size();) {
    const auto attribute = read_as<rtattr>(bytes.substr(at, sizeof(rtattr)));
    if (attribute.rta_len < sizeof(rtattr)) break;
    answer.attributes[attribute.rta_type] =
        bytes.substr(at + sizeof(rtattr), attribute.rta_len - sizeof(rtattr));
    at += RTA_ALIGN(attribute.rta_len);
  }
  return answer;
}

}  // namespace

bool is_unresolved(const Endpoint& source, const Endpoint& destination) {
  const Address host = destination.host();
  const auto bits = static_cast<std::uint8_t>(address_bits(host.family));
  std::uint8_t family = host.family == Family::kIpv4 ? AF_INET : AF_INET6;
  std::string neighbour = bytes_of_host(host);

  // With this flag, a route with several paths comes whole, and names no one interface.
  Record<rtmsg> question{{.rtm_family = family, .rtm_dst_len = bits, .rtm_flags = RTM_F_FIB_MATCH},
                         {{RTA_DST, neighbour}}};
  if (!source.is_wildcard() && source.host().family == host.family) {
    question.head.rtm_src_len = bits;
    question.attributes[RTA_SRC] = bytes_of_host(source.host());
  }
  const auto route = ask(RTM_GETROUTE, question);
  if (!route || route->head.rtm_type != RTN_UNICAST || !route->attributes.contains(RTA_OIF)) return false;
  if (route->attributes.contains(RTA_GATEWAY)) neighbour = route->attributes.at(RTA_GATEWAY);
  if (route->attributes.contains(RTA_VIA)) {  // A gateway of the other family.
    family = static_cast<std::uint8_t>(read_as<sa_family_t>(route->attributes.at(RTA_VIA)));
    neighbour = route->attributes.at(RTA_VIA).substr(sizeof(sa_family_t));
  }

  const int interface = read_as<int>(route->attributes.at(RTA_OIF));
  const auto entry = ask(
      RTM_GETNEIGH, Record<ndmsg>{{.ndm_family = family, .ndm_ifindex = interface}, {{NDA_DST, neighbour}}});
  return entry && (entry->head.ndm_state & (NUD_INCOMPLETE | NUD_FAILED)) != 0;
}

}  // namespace tidegate
