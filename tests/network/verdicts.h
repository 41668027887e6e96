// Has the kernel run an attached server's programs on single packets, with no daemon and no traffic. A
// process can load them only once, so this is not a part of daemon_test.
#pragma once

#include <bpf/bpf.h>
#include <gmock/gmock.h>

#include "daemon/attach/kernel_cores.h"
#include "net/clock.h"

namespace tidegate::attach {

inline constexpr int kPassed = -1;
inline constexpr int kDropped = 2;
inline constexpr int kHandedOver = 7;  // It is redirected, to a TAP.
inline constexpr int kSkipped = 77;

inline constexpr std::uint32_t kLength = 500;

// Each member is in a group of its own.
enum Slot : GroupId { kFirst = 1, kSecond, kBlocked, kWaiting, kSlots };
inline constexpr const char* kMember = "100.64.0.2";
inline constexpr const char* kMemberOfIpv6 = "2001:db8:1::2";
inline constexpr const char* kOtherMember = "100.64.0.3";
inline constexpr const char* kBlockedMember = "100.64.0.4";
inline constexpr const char* kWaitingMember = "100.64.0.5";  // Its cap has no lane.
inline constexpr const char* kRouter = "198.51.100.1";
inline constexpr const char* kRouterOfIpv6 = "2001:db8:2::1";
inline constexpr const char* kOutside = "203.0.113.9";
inline constexpr const char* kOutsideOfIpv6 = "2001:db8:9::9";

constexpr CapId egress(Slot slot) { return cap_id(slot, Direction::kEgress); }
constexpr CapId ingress(Slot slot) { return cap_id(slot, Direction::kIngress); }

inline const Program* program = nullptr;
inline std::array<std::uint32_t, 3> devices;  // They are down, and no packet reaches them.

// What a packet is like at one hook.
struct Hop {
  const Fd& code;
  std::string source;
  std::string destination;
  std::size_t device = 0;
  bool is_forwarded = true;
  bool has_lost_time = false;    // As when it has come out of a tunnel.
  std::uint32_t first_word = 0;  // Of its UDP payload.
  std::string wrapping;          // In hex, from the EtherType on, if it is not plain IP.
  std::uint16_t source_port = 0;
  bool is_fragment = false;  // The first of its packet, in IPv4.
};

struct Outcome {
  std::vector<int> actions;
  std::map<CapId, std::uint64_t> billed;
  std::uint64_t time = 0;  // Its delivery time in the end.
};

std::ostream& operator<<(std::ostream& out, const Outcome& outcome);

[[nodiscard]] std::vector<std::uint8_t> frame_of(const Hop& hop);

class Verdicts : public ::testing::Test {
 protected:
  Verdicts() {
    for (const auto& [address, slot] : {std::pair{kMember, kFirst},
                                        {kMemberOfIpv6, kFirst},
                                        {kOtherMember, kSecond},
                                        {kBlockedMember, kBlocked},
                                        {kWaitingMember, kWaiting}})
      table_.insert(*parse_prefix(address), slot);
    for (CapId cap = 2; cap < 2 * kSlots; ++cap) {
      const GroupId slot = group_of(cap);
      program->first_pages.lanes().terms[cap].flags.set(slot == kBlocked   ? LaneTerms::kBlocked
                                                        : slot == kWaiting ? 0
                                                                           : LaneTerms::kUncapped);
    }
    shared_.has_uplinks = false;
    shared_.has_several_ports.set(false);
    shared_.gives_receipts.set(false);
    shared_.stray_device = 0;
    for (Published<Entrance>& entrance : shared_.entrances) entrance.set({});
    for (const std::uint32_t device : devices) program->forget({static_cast<int>(device)});
  }

  static void describe(std::size_t device, std::uint64_t traits, std::uint64_t link_address = 1) {
    ASSERT_TRUE(program->describe({static_cast<int>(devices[device])}, {link_address, traits}).ok());
  }

  // The programs heed the real clock, so a run counts only if this thread was not held up in it.
  Outcome send(std::initializer_list<Hop> hops, std::uint64_t time = 0) {
    for (;;) {
      const Instant start = local_now();
      pretend_to_turn(start);
      Outcome outcome;
      __sk_buff packet{.tstamp = time};
      for (const Hop& hop : hops) outcome.actions.push_back(run(hop, packet));
      outcome.time = packet.tstamp;
      for (CapId cap = 2; cap < 2 * kSlots; ++cap) {
        if (const std::uint64_t bytes = take_bill(cap); bytes != 0) outcome.billed[cap] = bytes;
      }
      if (local_now() < start + 10ms) return outcome;
    }
  }

  SharedMemory& shared_ = *program->shared;
  bool daemon_runs_ = true;

 private:
  void pretend_to_turn(Instant now) {
    const auto origin_of = [](clockid_t clock) {
      timespec reading{};
      const Instant before = local_now();
      clock_gettime(clock, &reading);
      return before - to_duration(reading);
    };
    shared_.wall_origin = origin_of(CLOCK_TAI);
    shared_.boot_origin = origin_of(CLOCK_BOOTTIME);
    const Instant turn = daemon_runs_ ? now : now - 1min;
    const Instant end = turn + 1s;
    shared_.turned_at = turn;
    shared_.watched_until = shared_.deadlines.until = shared_.deadlines.large_until = end;
    shared_.bulletin.serves_until.set(end);
    shared_.bulletin.uncapped_until.set(end);
    shared_.trusts_clock = true;
    // Nothing is at the daemon, and no packet is due to be traced.
    for (std::atomic<std::uint32_t>& away : shared_.flows_away) away.store(0, std::memory_order_relaxed);
    for (CoreMemory& core : program->cores) core.departures.set(0);
  }

  static int run(const Hop& hop, __sk_buff& packet) {
    const std::vector<std::uint8_t> frame = frame_of(hop);
    const __sk_buff before{.priority = packet.priority,
                           .ingress_ifindex = hop.is_forwarded ? 1U : 0U,
                           .ifindex = devices[hop.device],
                           .tstamp = hop.has_lost_time ? 0 : packet.tstamp};
    bpf_test_run_opts options{.sz = sizeof options,
                              .data_in = frame.data(),
                              .data_size_in = static_cast<std::uint32_t>(frame.size()),
                              .ctx_in = &before,
                              .ctx_out = &packet,
                              .ctx_size_in = sizeof before,
                              .ctx_size_out = sizeof packet};
    EXPECT_EQ(bpf_prog_test_run_opts(hop.code.get(), &options), 0);
    return static_cast<int>(options.retval);
  }

  static std::uint64_t take_bill(CapId cap) {
    std::uint64_t bytes = 0;
    for (CapPage& page : program->first_pages.items.subspan(kFirstCorePage)) {
      bytes += page.credit(cap).forwarded.get();
      page.credit(cap).forwarded.set(0);
    }
    return bytes;
  }

  AddressTable table_;
  TableLoan loan_{*program, table_};
};

inline auto has(const std::vector<int>& actions, const std::map<CapId, std::uint64_t>& billed = {}) {
  return ::testing::AllOf(::testing::Field("actions", &Outcome::actions, actions),
                          ::testing::Field("billed", &Outcome::billed, billed));
}

}  // namespace tidegate::attach
