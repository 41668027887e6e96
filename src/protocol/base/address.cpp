#include "base/address.h"

#include <arpa/inet.h>
#include <fmt/compile.h>
#include <fmt/core.h>

#include <charconv>
#include <optional>

#include "base/excerpt.h"

namespace tidegate {
namespace {

constexpr std::string_view kDefaultMark = "default:";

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

// Errors quote `whole`, of which `text` is the prefix.
absl::StatusOr<Prefix> read_prefix(std::string_view text, Scope scope, std::string_view whole) {
  const std::size_t slash = text.find('/');
  const auto base = read_address(text.substr(0, slash));
  if (!base) return refuse(whole, "is not an IPv4 or IPv6 address or prefix");
  if (slash == std::string_view::npos) return Prefix::single(unmapped(*base).in(scope));

  const unsigned longest = address_bits(base->family);
  Prefix prefix{.base = *base};
  const char* const end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data() + slash + 1, end, prefix.length);
  if (error != std::errc{} || stop != end || prefix.length > longest) {
    return refuse(whole, fmt::format("needs a prefix length from 0 to {}", longest));
  }
  prefix.spelled_length = prefix.length == longest;
  prefix.base = Address::of(base->family, base->value() & ~prefix.host_mask(), scope);
  if (prefix.base.value() != base->value()) {
    return refuse(whole, fmt::format("has bits set past its length: give {} or {}", to_string(prefix),
                                     to_string(base->in(scope))));
  }
  return unmapped(prefix);
}

std::string bare_text(const Address& address) {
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

std::string with_scope(std::string plain, Scope scope) {
  if (scope.is_plain()) return plain;
  return fmt::format("{}{}{}", scope.is_default() ? kDefaultMark : "", plain,
                     scope.has_network() ? fmt::format("@{}", scope.network()) : "");
}

}  // namespace

absl::StatusOr<Address> parse_address(std::string_view text) {
  if (const auto address = read_address(text)) return unmapped(*address);
  return refuse(text, "is not an IPv4 or IPv6 address");
}

absl::StatusOr<Prefix> parse_prefix(std::string_view text) { return read_prefix(text, {}, text); }

absl::StatusOr<Prefix> parse_member(std::string_view text) {
  Scope scope;
  const std::size_t at = text.find('@');
  if (at != std::string_view::npos) {
    std::uint32_t network = 0;
    const char* const end = text.data() + text.size();
    const auto [stop, error] = std::from_chars(text.data() + at + 1, end, network);
    if (error != std::errc{} || stop != end || network > Scope::kHighestNetwork) {
      return refuse(text, fmt::format("must end in a VXLAN network from 0 to {}, as in 100.64.0.0/24@7",
                                      Scope::kHighestNetwork));
    }
    scope = Scope::on(network);
  }
  const std::string_view prefix = text.substr(0, at);
  if (!prefix.starts_with(kDefaultMark)) return read_prefix(prefix, scope, text);
  return read_prefix(prefix.substr(kDefaultMark.size()), scope.by_default(), text);
}

std::string to_string(const Address& address) { return with_scope(bare_text(address), address.scope); }

std::string to_string(const Prefix& prefix) {
  if (prefix.host_bits() == 0 && !prefix.spelled_length) return to_string(prefix.base);
  return with_scope(fmt::format("{}/{}", bare_text(prefix.base), prefix.length), prefix.base.scope);
}

}  // namespace tidegate
