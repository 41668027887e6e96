#include "config/feed/gap_code.h"

#include "config/state/members.h"
#include "config/state/scope_code.h"

namespace tidegate {
namespace {

constexpr unsigned kIpv6TagBase = 64;
constexpr unsigned kLongestRun = 255;
constexpr unsigned kMoreBit = 0x80;

// Where an address lies, counted in prefixes with that many host bits.
Uint128 place_of(const Address& address, unsigned host_bits) {
  return host_bits == 128 ? 0 : address.value() >> host_bits;
}

}  // namespace

std::string to_gaps(std::string_view packed) {
  std::string gaps;
  gaps.reserve(packed.size());
  std::size_t run = 0;  // Where the last one starts.
  unsigned run_length = kLongestRun;
  Address last;
  while (const auto member = take_member(packed)) {
    const auto tag =
        static_cast<char>(member->length + (member->base.family == Family::kIpv6 ? kIpv6TagBase : 0));
    if (member->base.scope != last.scope) {
      gaps.append(pack_scope(member->base.scope).data(), kScopeBytes);
      run_length = kLongestRun;
      last = {};
    }
    if (run_length == kLongestRun || gaps[run] != tag) {
      run = gaps.size();
      run_length = 0;
      gaps.append(2, tag);
    }
    gaps[run + 1] = static_cast<char>(++run_length);
    Uint128 gap = place_of(member->base, member->host_bits()) - place_of(last, member->host_bits());
    for (; gap >= kMoreBit; gap >>= 7U) gaps.push_back(static_cast<char>(gap | kMoreBit));
    gaps.push_back(static_cast<char>(gap));
    last = member->base;
  }
  return gaps;
}

bool GapReader::start_run() {
  if (const std::optional<Scope> scope = take_scope(rest_)) last_.base = {.scope = *scope};
  if (rest_.size() < 2) return false;
  const unsigned tag = static_cast<unsigned char>(rest_[0]);
  const Family family = tag < kIpv6TagBase ? Family::kIpv4 : Family::kIpv6;
  const unsigned length = tag - (family == Family::kIpv6 ? kIpv6TagBase : 0);
  if (length > address_bits(family) || rest_[1] == 0) return false;
  last_.base.family = family;
  last_.length = static_cast<std::uint8_t>(length);
  left_in_run_ = static_cast<unsigned char>(rest_[1]);
  rest_.remove_prefix(2);
  return true;
}

bool GapReader::read(Prefix& member) {
  if (left_in_run_ == 0 && !start_run()) return false;
  const unsigned host_bits = last_.host_bits();
  Uint128 place = place_of(last_.base, host_bits);
  for (unsigned shift = 0, byte = kMoreBit; byte >= kMoreBit; shift += 7) {
    if (rest_.empty() || shift >= 128) {
      rest_ = {};
      return false;
    }
    byte = static_cast<unsigned char>(rest_.front());
    rest_.remove_prefix(1);
    place += Uint128{byte & ~kMoreBit} << shift;
  }
  const Uint128 value = host_bits == 128 ? 0 : place << host_bits;
  const Family family = last_.base.family;
  last_.base = Address::of(family, family == Family::kIpv4 ? static_cast<std::uint32_t>(value) : value,
                           last_.base.scope);
  --left_in_run_;
  member = last_;
  return true;
}

}  // namespace tidegate
