#include "base/address.h"

#include <arpa/inet.h>
#include <fmt/compile.h>
#include <fmt/core.h>

#include <charconv>
#include <optional>

#include "base/excerpt.h"

namespace tidegate {
namespace {

int socket_family(Family family) { return family == Family::kIpv4 ? AF_INET : AF_INET6; }

std::optional<Address> read_address(std::string_view text) {
  std::array<char, INET6_ADDRSTRLEN> terminated{};
  if (text.size() >= terminated.size() || text.find('\0') != std::string_view::npos) return std::nullopt;
  text.copy(terminated.data(), text.size());
  const Family family = text.find(':') == std::string_view::npos ? Family::kIpv4 : Family::kIpv6;
  in6_addr bytes{};
  if (inet_pton(socket_family(family), terminated.data(), &bytes) != 1) return std::nullopt;
  return load_address(family, &bytes);
}

absl::Status refuse(std::string_view text, std::string_view cause) {
  return absl::InvalidArgumentError(fmt::format("{} {}", excerpt(text), cause));
}

}  // namespace

absl::StatusOr<Address> parse_address(std::string_view text) {
  if (const auto address = read_address(text)) return unmapped(*address);
  return refuse(text, "is not an IPv4 or IPv6 address");
}

absl::StatusOr<Prefix> parse_prefix(std::string_view text) {
  const std::size_t slash = text.find('/');
  const auto base = read_address(text.substr(0, slash));
  if (!base) return refuse(text, "is not an IPv4 or IPv6 address or prefix");
  if (slash == std::string_view::npos) return Prefix::single(unmapped(*base));

  const unsigned longest = address_bits(base->family);
  Prefix prefix{.base = *base};
  const char* const end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data() + slash + 1, end, prefix.length);
  if (error != std::errc{} || stop != end || prefix.length > longest) {
    return refuse(text, fmt::format("needs a prefix length from 0 to {}", longest));
  }
  prefix.spelled_length = prefix.length == longest;
  prefix.base = Address::of(base->family, base->value() & ~prefix.host_mask());
  if (prefix.base != *base) {
    return refuse(text, fmt::format("has bits set past its length: give {} or {}", to_string(prefix),
                                    to_string(*base)));
  }
  return unmapped(prefix);
}

std::string to_string(const Address& address) {
  if (address.family == Family::kIpv4) {  // Several times as fast as inet_ntop(), which calls sprintf().
    const auto byte = [&](unsigned shift) { return static_cast<unsigned>(address.low >> shift & 0xffU); };
    return fmt::format(FMT_COMPILE("{}.{}.{}.{}"), byte(24), byte(16), byte(8), byte(0));
  }
  in6_addr bytes{};
  store_address(address, &bytes);
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(socket_family(address.family), &bytes, text.data(), text.size());
  return text.data();
}

std::string to_string(const Prefix& prefix) {
  if (prefix.host_bits() == 0 && !prefix.spelled_length) return to_string(prefix.base);
  return fmt::format("{}/{}", to_string(prefix.base), prefix.length);
}

}  // namespace tidegate
