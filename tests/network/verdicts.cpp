#include "verdicts.h"

#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <iostream>

#include "absl/strings/escaping.h"
#include "absl/strings/str_replace.h"
#include "daemon/attach/pins.h"

namespace tidegate::attach {

std::ostream& operator<<(std::ostream& out, const Outcome& outcome) {
  return out << ::testing::PrintToString(outcome.actions) << ", billed "
             << ::testing::PrintToString(outcome.billed);
}

std::vector<std::uint8_t> frame_of(const Hop& hop) {
  const bool is_ipv4 = hop.source.find(':') == std::string::npos;
  std::vector<std::uint8_t> frame(ETH_HLEN + kLength);
  const auto put16 = [&](std::size_t offset, std::uint16_t value) {
    frame[offset] = value >> 8U;
    frame[offset + 1] = value;
  };
  put16(12, is_ipv4 ? ETH_P_IP : ETH_P_IPV6);
  frame[ETH_HLEN] = is_ipv4 ? 0x45 : 0x60;
  put16(ETH_HLEN + (is_ipv4 ? 2 : 4), is_ipv4 ? kLength : kLength - 40);
  frame[ETH_HLEN + (is_ipv4 ? 9 : 6)] = IPPROTO_UDP;
  inet_pton(is_ipv4 ? AF_INET : AF_INET6, hop.source.c_str(), &frame[ETH_HLEN + (is_ipv4 ? 12 : 8)]);
  inet_pton(is_ipv4 ? AF_INET : AF_INET6, hop.destination.c_str(), &frame[ETH_HLEN + (is_ipv4 ? 16 : 24)]);
  frame[ETH_HLEN + (is_ipv4 ? 20 : 40) + 8] = hop.first_word;
  put16(ETH_HLEN + (is_ipv4 ? 20 : 40), hop.source_port);
  if (hop.is_fragment) put16(ETH_HLEN + 6, 0x2000);
  if (hop.wrapping.empty()) return frame;
  const std::string bytes = absl::HexStringToBytes(absl::StrReplaceAll(hop.wrapping, {{" ", ""}}));
  frame.insert(frame.erase(frame.begin() + 12, frame.begin() + ETH_HLEN), bytes.begin(), bytes.end());
  return frame;
}

namespace {

// In a network namespace of its own.
bool make_devices() {
  if (unshare(CLONE_NEWNET) != 0) return false;
  const Fd any(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  for (std::size_t i = 0; i < devices.size(); ++i) {
    const std::string name = "device" + std::to_string(i);
    if (ioctl(any.get(), SIOCBRADDBR, name.c_str()) != 0) return false;
    devices[i] = if_nametoindex(name.c_str());
  }
  return true;
}

void add_own_addresses() {
  for (const char* const address : {kRouter, kRouterOfIpv6}) {
    const TrieKey key(*parse_prefix(address));
    const char nothing = 0;
    bpf_map_update_elem(program->own_address_map.get(), &key, &nothing, BPF_ANY);
    program->shared->own_filter.add(*parse_prefix(address));
  }
}

int run_tests() {
  const absl::StatusOr<Program> loaded =
      make_devices() ? Program::load(/*has_uplinks=*/false) : absl::PermissionDeniedError("it takes root");
  unpin_own();
  if (!loaded.ok()) {
    std::cout << loaded.status().message() << '\n';
    return absl::IsPermissionDenied(loaded.status()) ? kSkipped : 1;
  }
  program = &*loaded;
  program->shared->paged_caps = kPageCaps;
  program->shared->tap_threads = 1;
  add_own_addresses();
  return RUN_ALL_TESTS();
}

}  // namespace
}  // namespace tidegate::attach

int main(int count, char** arguments) {
  ::testing::InitGoogleTest(&count, arguments);
  return tidegate::attach::run_tests();
}
