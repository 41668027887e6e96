#pragma once

#include <algorithm>
#include <array>
#include <mutex>
#include <optional>
#include <vector>

#include "daemon/attach/cap_pages.h"
#include "daemon/attach/kernel_talkers.h"
#include "daemon/attach/program.h"
#include "daemon/attach/queue_board.h"
#include "daemon/attach/second_waits.h"
#include "daemon/packet_counters.h"
#include "datapath/kernel_path.h"
#include "packet/address_table.h"

namespace tidegate::attach {

// Ends once every packet that the kernel was deciding at its start has been decided. Later packets see all
// that the daemon wrote before that start. A packet takes under a microsecond, unless its core is
// interrupted.
class GracePeriod {
 public:
  explicit GracePeriod(std::span<const CoreMemory> cores);
  [[nodiscard]] bool has_ended() const;

 private:
  std::vector<std::pair<const CoreMemory*, std::uint64_t>> busy_;  // With their steps at the start.
};

// Whether the programs and this process read the same CLOCK_BOOTTIME.
[[nodiscard]] bool shares_boot_clock();

// The control thread's side of the memory that it shares with the kernel.
class KernelCores : public KernelPath {
 public:
  explicit KernelCores(const Program& program) : program_(program), shared_(*program.shared) {
    follow_clock();
    shared_.shares_clock.set(shares_boot_clock());
  }

  // From now on, the cores pass nothing while a datagram on this socket is unread.
  [[nodiscard]] absl::Status watch_reminders(int socket) const;

  // Call it in every turn. `trusts_clock` must look at the wall
  // clock, and also read the reminders if it is told that some have come.
  void turn(absl::FunctionRef<bool(bool has_reminders)> trusts_clock);

  // Tells the cores the daemon's time, without which they soon stop spending. turn() includes it, but any
  // thread may call it, so that they go on while the control thread is busy, as a relay's workers do.
  void follow_clock();

  // Call it when the daemon begins to serve. From then on, a successor can bill what this daemon has not
  // collected.
  void note_start(Instant now);

  // Sets `counters` to the packets that the kernel has decided or lost, ever.
  void hand_in(PacketCounters& counters) const;

  // Returns whether the cores now have their memory for all caps so far. A turn includes it.
  bool prepare() { return pages_.take_up(); }

  [[nodiscard]] QueueBoard& queue_board() { return queues_; }

  // For the threads that read the TAPs.
  [[nodiscard]] const CapPages& pages() const { return pages_; }
  void set_crowded(std::uint32_t thread, bool is_crowded) { is_crowded_.at(thread).update(is_crowded); }
  [[nodiscard]] SecondWaits& second_waits() { return second_waits_; }

  // Whether that toll is a packet's second, if its other end is a member too.
  [[nodiscard]] bool comes_second(Toll toll) const {
    return !toll.is_incoming && (toll.direction == Direction::kEgress) == shared_.has_uplinks;
  }

  void share(Bucket* buckets) override { pages_.share(buckets); }
  void share(LaneTerms* terms) override { pages_.share(terms); }
  void share(AddressChances* chances) override {
    map_over(chances, program_.shared_map, &shared_, std::as_bytes(std::span(&shared_.chances, 1)));
  }
  bool knows(CapId cap) const override { return !pages_.of(cap).empty(); }
  void prefetch(CapId cap) const override {
    if (knows(cap)) __builtin_prefetch(&pages_.state(cap));
  }
  CreditDeadlines& deadlines() override { return shared_.deadlines; }
  Bulletin& bulletin() override { return shared_.bulletin; }
  std::size_t cores() const override { return program_.cores.size(); }
  bool is_crowded() const override { return std::ranges::any_of(is_crowded_, &Published<bool>::get); }
  bool is_held_up() const override { return queues_.is_held_up(); }
  KernelQueue queue_of(CapId cap) const override { return queues_.queue_of(cap, forwarded(cap)); }
  void take_second_waits(Instant now, absl::FunctionRef<void(CapId, double)> visit) override {
    second_waits_.take(now, visit);
  }
  void recall(CapId cap) override;
  void note_slice(CapId cap, Share slice) override;
  std::optional<Instant> heard_by(std::uint64_t recalls) override;
  void take_arrivals(std::vector<Arrival>& arrivals) override;
  void take_shadow_packets(absl::FunctionRef<void(const ShadowPacket&)> take) override;
  void collect_talks(std::vector<Talk>& talks) override { talkers_.collect(talks); }
  void note_owner(GroupId slot, const GroupLimits& limits) override;
  void note_collected(CapId cap, std::uint64_t forwarded) override;
  void note_all_collected(Instant now) override;
  void take_marks(Marks kind, CapId from, CapId until, absl::FunctionRef<void(CapId, CapId)> visit) override;
  std::uint64_t forwarded(CapId cap) const override;
  CapTotals totals(CapId cap) const override;
  Totals totals() const override;

 private:
  [[nodiscard]] std::uint64_t sum(Published<std::uint64_t> CoreMemory::* counter) const;
  [[nodiscard]] std::uint32_t next_collection() const { return shared_.usage.collections + 1; }

  const Program& program_;
  SharedMemory& shared_;
  CapPages pages_{program_};
  KernelTalkers talkers_{shared_};
  QueueBoard queues_{shared_};
  SecondWaits second_waits_;
  std::vector<CoreMemory*> active_;  // Those that had seen a packet by the last turn.
  std::array<Published<bool>, kMostTapThreads> is_crowded_;

  CapId last_cap_ = 0;  // That has had a group.

  std::mutex clock_mutex_;

  std::uint64_t recalls_ = 0;
  std::uint64_t heard_ = 0;    // So many recalls came before a grace period that has ended,
  std::uint64_t hearing_ = 0;  // and so many before `grace_`.
  std::optional<GracePeriod> grace_;
};

// Lets the kernel look addresses up in a table, and keeps what it may still be reading from being freed.
class TableLoan {
 public:
  TableLoan(const Program& program, const AddressTable& table);
  TableLoan(const TableLoan&) = delete;
  TableLoan& operator=(const TableLoan&) = delete;
  ~TableLoan();

  // Call it in every turn.
  void turn();

 private:
  const Program& program_;

  // The table frees a block only when all its readers have moved on. These two stand for all cores: the older
  // moves on only a grace period after the newer has.
  std::array<Quiescence::Reader, 2> readers_;
  std::size_t newer_ = 0;
  GracePeriod grace_;
};

}  // namespace tidegate::attach
