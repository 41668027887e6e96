#pragma once

#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/node_id.h"
#include "daemon/attach/cap_pages.h"

namespace tidegate::attach {

// Memory that is not cleared first.
class PacketBytes {
 public:
  PacketBytes() = default;
  explicit PacketBytes(std::size_t room)
      : memory_(std::make_unique_for_overwrite<std::byte[]>(room)), room_(room), size_(room) {}

  [[nodiscard]] bool empty() const { return memory_ == nullptr; }
  [[nodiscard]] std::size_t room() const { return empty() ? 0 : room_; }
  [[nodiscard]] std::span<std::byte> all() const { return {memory_.get(), empty() ? 0 : size_}; }

  // Gives away the first `size` bytes, and keeps as much room as it had. It copies them only if they are few.
  [[nodiscard]] PacketBytes take(std::size_t size);

 private:
  std::unique_ptr<std::byte[]> memory_;
  std::size_t room_ = 0;
  std::size_t size_ = 0;
};

// A packet that the kernel has handed to the daemon.
struct TakenPacket {
  PacketBytes bytes;    // As the TAP gave them. Empty if there was no room to keep them.
  PacketHeader header;  // An end that does not pay here is kNoAddress.
  Origin origin{};
  CapId cap = 0;
  FlowHash flow = 0;
  Tap tap = kCuttingTap;
  Address peer;             // Its other end, which may be exempt. kNoAddress if NAT has hidden it.
  std::uint64_t flood = 0;  // The same for the copies of one packet or segment. 0 if it has none.
  SurchargeDebt debt;       // That it pays towards.
};

// How the names of its devices are to begin. A daemon that takes over cannot use those of the running one.
[[nodiscard]] absl::StatusOr<std::string> unused_tap_prefix(NodeId server,
                                                            absl::FunctionRef<bool()> is_turned_away);

// The daemon's end of the way out of the kernel and back. The kernel's end is bpf/detour.h. The devices go
// with the process, and the kernel then drops what it would hand over. For one thread.
class Taps {
 public:
  [[nodiscard]] static absl::StatusOr<Taps> open(const Program& program, const CapPages& pages,
                                                 std::string prefix, std::uint32_t thread);

  // Makes a device anew if somebody has set it down or deleted it. Otherwise it waits for no lock.
  [[nodiscard]] absl::Status restore();

  [[nodiscard]] std::uint32_t thread() const { return thread_; }
  [[nodiscard]] const std::array<Fd, kTaps>& descriptors() const { return taps_; }

  // Appends up to `most` packets from each TAP. Returns whether that has emptied both.
  bool read(std::size_t most, std::vector<TakenPacket>& packets);

  // Sends a packet back. The kernel drops it unless it reaches its hook by the deadline, and says so in the
  // result, which is reused after kReleases - 1 more calls. It bills `payer` if the packet crosses its port.
  [[nodiscard]] Release& write(TakenPacket& packet, CapId payer, bool marks_congestion, Instant deadline);

  // The same for a further copy of a packet that has been written, which is not billed. Its result is reused
  // by the next such call.
  [[nodiscard]] Release& write_copy(TakenPacket& copy, bool marks_congestion, Instant deadline);

  // Adds its cap's SurchargeDebt to the packet's charge. That is still owed unless the packet `has_paid`.
  void take_on_debt(TakenPacket& packet);
  void settle_debt(const TakenPacket& packet, bool has_paid);

  // Call it for each packet, once it has passed its hook or been dropped. Later ones may then overtake it.
  void finish(const TakenPacket& packet) { shared_->add_away(pages_->state(packet.cap), packet.flow, -1); }

  // Gives up on the packets that the kernel has lost on their way here, and returns how many. Call it several
  // times a second, when read() has emptied the TAPs.
  [[nodiscard]] std::size_t forget_lost();

 private:
  Taps(const Program& program, const CapPages& pages, std::string prefix, std::uint32_t thread);

  [[nodiscard]] absl::Status make(Tap tap);
  [[nodiscard]] bool is_up(const std::string& name) const;
  [[nodiscard]] std::optional<TakenPacket> describe(Tap tap, std::size_t size);
  Release& write_at(std::uint32_t place, TakenPacket& packet, CapId payer, bool marks_congestion,
                    Instant deadline);
  void note_read(TapRecord& record);
  void count_away(const TapRecord& record, int segments);
  void stop_awaiting(TapRecord& record);

  SharedMemory* shared_;
  const CapPages* pages_;
  const Fd* returning_;  // The program that sends packets back.
  std::string prefix_;
  std::uint32_t thread_;
  TapChannel* channel_;
  Fd any_socket_;  // For asking about devices.
  std::array<Fd, kTaps> taps_;
  PacketBytes buffer_{std::size_t{68} << 10U};  // For the longest IP packet, and its link headers.
  std::deque<TapRecord*> lately_read_;          // Not free yet, as more segments of their packets may follow.
  std::uint32_t next_release_ = 0;
};

}  // namespace tidegate::attach
