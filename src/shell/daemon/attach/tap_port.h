#pragma once

#include <atomic>
#include <thread>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "daemon/attach/kernel_cores.h"
#include "daemon/attach/taps.h"
#include "daemon/server_host.h"
#include "node/worker.h"

namespace tidegate::attach {

// A thread that gives the packets which the kernel hands over to one of the host's workers, and sends back
// those that pass.
class TapPort {
 public:
  TapPort(Taps& taps, ServerHost& host, KernelCores& kernel);
  TapPort(const TapPort&) = delete;
  TapPort& operator=(const TapPort&) = delete;

  // False while a TAP is missing and cannot be made anew. Any thread may ask.
  [[nodiscard]] bool is_whole() const { return is_whole_; }

  // Whether the thread has long stood still. The control thread asks in each turn, and only time in which
  // that ran counts, so a pause of the whole process does not.
  [[nodiscard]] bool hangs(Instant now);

 private:
  struct Leaving {
    TakenPacket packet;
    bool marks_congestion = false;
    Charge charge;
    bool is_billed_here = false;  // The kernel has no counter for its cap.
    Release* release = nullptr;   // Null unless it has been written.
  };

  // What has become of the first copy of a flooded packet.
  struct Fate {
    std::uint64_t flood = 0;
    Instant at;
    bool marks_congestion = false;
    bool has_passed = false;
  };

  void run(const std::stop_token& stop);
  void restore_taps();
  void forget_exempt();
  void release(Instant now);
  void admit(Instant now);
  void carry_out(TakenPacket packet, Decision decision);
  void keep(TakenPacket& packet);
  [[nodiscard]] bool joins_first_copy(TakenPacket& packet);
  [[nodiscard]] Fate& fate_of(const TakenPacket& copy) {
    return wrapped_at(fates_, scramble(copy.flood) >> 32U);
  }
  void share_fate(TakenPacket& copy, const Fate& fate);
  void end_copies(const TakenPacket& first, Release* release);
  void write(Leaving& leaving, const Charge& charge);
  void note_wait(TakenPacket& packet, const Release& release);
  void send();
  [[nodiscard]] Instant deadline_of(const TakenPacket& packet);
  void sleep();

  Taps& taps_;
  std::atomic<bool> is_whole_ = true;
  ServerHost& host_;
  KernelCores& kernel_;
  Worker& worker_;
  PacketCounters& counters_;
  std::vector<TakenPacket> held_;  // By ticket.
  std::size_t held_bytes_ = 0;
  std::uint32_t table_version_ = 0;  // By which `held_` has none that are exempt.

  // By TakenPacket::flood, for each such packet that is here: the further copies that share its fate.
  absl::flat_hash_map<std::uint64_t, std::vector<TakenPacket>> copies_;
  std::array<Fate, 4096> fates_;  // By a hash of the same, for copies that come later.

  // The batch in hand.
  std::vector<TakenPacket> arrived_;
  std::vector<PacketHeader> headers_;
  std::vector<Decision> decisions_;
  std::vector<Leaving> leaving_;

  // See hangs().
  std::atomic<bool> has_turned_ = true;
  Instant asked_at_ = kLongAgo;
  Duration silence_{};

  std::jthread thread_;
};

}  // namespace tidegate::attach
