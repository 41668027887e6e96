#include "daemon/relay/shed_filter.h"

#include <endian.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <cstring>
#include <vector>

#include "net/socket.h"
#include "packet/vxlan.h"

namespace tidegate {
namespace {

constexpr std::uint32_t kUdpHeader = 8;  // The filter sees it before the payload.
constexpr std::uint32_t kNetworkAt = 4;
constexpr std::uint32_t kIpAt = kUdpHeader + kVxlanOverhead;  // Plus the length of the VLAN tags.
constexpr std::uint32_t kMultiplier = 0x9e37'79b1;
constexpr std::uint32_t kWholeDatagram = UINT32_MAX;

// The program's memory.
constexpr std::uint32_t kTagBytes = 0;
constexpr std::uint32_t hash_cell(Direction direction) { return 1 + static_cast<std::uint32_t>(direction); }

struct AddressPlace {
  std::uint32_t begin = 0;  // In the IP header.
  std::uint32_t end = 0;
};

AddressPlace place_of(bool is_ipv6, Direction direction) {
  const std::uint32_t size = is_ipv6 ? 16 : 4;
  const std::uint32_t begin = (is_ipv6 ? 8 : 12) + (direction == Direction::kIngress ? size : 0);
  return {begin, begin + size};
}

std::uint32_t word_at(std::span<const std::byte> bytes, std::size_t at) {
  std::uint32_t word = 0;
  std::memcpy(&word, &bytes[at], sizeof word);
  return be32toh(word);
}

class Program {
 public:
  explicit Program(std::span<const ShedRule> rules) {
    skip_tags();
    add(BPF_JMP | BPF_JEQ | BPF_K, ETH_P_IP, 1, 0);
    const std::size_t not_ipv4 = jump();
    hash_addresses(/*is_ipv6=*/false);
    const std::size_t hashed = jump();
    land(not_ipv4);
    add(BPF_JMP | BPF_JEQ | BPF_K, ETH_P_IPV6, 1, 0);
    add(BPF_RET | BPF_K, kWholeDatagram);
    spare_discovery();
    hash_addresses(/*is_ipv6=*/true);
    land(hashed);
    apply(rules);
  }

  [[nodiscard]] sock_fprog text() { return {static_cast<std::uint16_t>(steps_.size()), steps_.data()}; }

 private:
  void add(std::uint16_t code, std::uint32_t operand = 0, std::uint8_t if_true = 0,
           std::uint8_t if_false = 0) {
    steps_.push_back({code, if_true, if_false, operand});
  }
  std::size_t jump() {
    add(BPF_JMP | BPF_JA);
    return steps_.size() - 1;
  }
  void land(std::size_t jump) { steps_[jump].k = steps_.size() - jump - 1; }

  // Leaves the tags' length in the index register, and the frame's type in the accumulator.
  void skip_tags() {
    add(BPF_LDX | BPF_IMM, 0);
    for (const std::uint32_t tag_bytes : {4, 8}) {
      add(BPF_LD | BPF_H | BPF_IND, kIpAt - 2);
      add(BPF_JMP | BPF_JEQ | BPF_K, ETH_P_8021Q, 2, 0);
      add(BPF_JMP | BPF_JEQ | BPF_K, ETH_P_8021AD, 1, 0);
      add(BPF_JMP | BPF_JEQ | BPF_K, ETH_P_QINQ1, 0, 1);
      add(BPF_LDX | BPF_IMM, tag_bytes);
    }
    add(BPF_STX, kTagBytes);
    add(BPF_LD | BPF_H | BPF_IND, kIpAt - 2);
  }

  // By its next header, its hop limit and its length.
  void spare_discovery() {
    add(BPF_LD | BPF_H | BPF_IND, kIpAt + 6);
    add(BPF_JMP | BPF_JEQ | BPF_K, IPPROTO_ICMPV6 << 8U | 255U, 0, 3);
    add(BPF_LD | BPF_H | BPF_IND, kIpAt + 4);
    add(BPF_JMP | BPF_JGT | BPF_K, kLongestNeighbourDiscovery - 40, 1, 0);
    add(BPF_RET | BPF_K, kWholeDatagram);
  }

  // As ShedKey::of() does.
  void hash_addresses(bool is_ipv6) {
    for (const Direction direction : {Direction::kIngress, Direction::kEgress}) {
      add(BPF_LD | BPF_W | BPF_ABS, kUdpHeader + kNetworkAt);
      add(BPF_ALU | BPF_RSH | BPF_K, 8);
      for (auto [at, end] = place_of(is_ipv6, direction); at < end; at += 4) {
        add(BPF_ALU | BPF_MUL | BPF_K, kMultiplier);
        add(BPF_ST, hash_cell(direction));
        add(BPF_LDX | BPF_MEM, kTagBytes);
        add(BPF_LD | BPF_W | BPF_IND, kIpAt + at);
        add(BPF_LDX | BPF_MEM, hash_cell(direction));
        add(BPF_ALU | BPF_ADD | BPF_X);
      }
      add(BPF_ST, hash_cell(direction));
    }
  }

  void apply(std::span<const ShedRule> rules) {
    std::vector<std::size_t> matches;
    for (const Direction direction : {Direction::kIngress, Direction::kEgress}) {
      add(BPF_LD | BPF_MEM, hash_cell(direction));
      for (const ShedRule& rule : rules) {
        if (rule.key.direction != direction) continue;
        add(BPF_JMP | BPF_JEQ | BPF_K, rule.key.hash, 0, 2);
        add(BPF_LDX | BPF_IMM, rule.kept);
        matches.push_back(jump());
      }
    }
    add(BPF_RET | BPF_K, kWholeDatagram);
    for (const std::size_t match : matches) land(match);
    add(BPF_LD | BPF_W | BPF_ABS, SKF_AD_OFF + SKF_AD_RANDOM);
    add(BPF_ALU | BPF_AND | BPF_K, ShedRule::kAll - 1);
    add(BPF_JMP | BPF_JGE | BPF_X, 0, 1, 0);
    add(BPF_RET | BPF_K, kWholeDatagram);
    add(BPF_RET | BPF_K, 0);
  }

  std::vector<sock_filter> steps_;
};

}  // namespace

ShedKey ShedKey::of(std::span<const std::byte> datagram, Direction direction) {
  const std::span ip = datagram.subspan(inner_offset(datagram));
  std::uint32_t hash = word_at(datagram, kNetworkAt) >> 8U;
  for (auto [at, end] = place_of((ip[0] >> 4U) == std::byte{6}, direction); at < end; at += 4)
    hash = hash * kMultiplier + word_at(ip, at);
  return {direction, hash};
}

bool set_shed_rules(const Fd& socket, std::span<const ShedRule> rules) {
  if (rules.empty()) return set_option(socket, SOL_SOCKET, SO_DETACH_FILTER, 0);
  Program program(rules);
  const sock_fprog text = program.text();
  return setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &text, sizeof text) == 0;
}

}  // namespace tidegate
