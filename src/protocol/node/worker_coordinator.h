#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <memory>
#include <set>
#include <vector>

#include "datapath/policer.h"
#include "node/held_addresses.h"
#include "node/slot_rests.h"
#include "node/status.h"
#include "node/usage_tally.h"
#include "node/worker.h"

namespace tidegate {

// The control thread's side of the workers. It puts the packets that they defer to the Policer, returns its
// verdicts, and tells it when those packets have left.
class WorkerCoordinator {
 public:
  struct Options {
    std::size_t workers = 1;
    Lanes::Options lanes;
    std::uint64_t seed = 0;
    bool sample_talkers = false;
  };
  using OnHold = absl::FunctionRef<void(const Charge&)>;

  WorkerCoordinator(Instant now, Policer& policer, const AddressTable& addresses, const Options& options);

  [[nodiscard]] Worker& worker(std::size_t index) { return *workers_.at(index); }
  [[nodiscard]] Bulletin& bulletin() { return bulletin_; }
  [[nodiscard]] Lanes& lanes() { return lanes_; }

  // Notes what has left. Call it before anything that may cut a share.
  void land(Instant now);

  // Does that, and reads the workers' reports.
  void catch_up(Instant now);

  // Decides deferred packets. It calls `on_hold` for each that must wait.
  void take_requests(Instant now, OnHold on_hold);

  // Returns the packets that have waited.
  void release(Instant now);

  // For a control thread that is its own one worker. What the worker defers is decided at once.
  void admit_here(Instant now, std::span<const PacketHeader> packets, std::span<Decision> decisions,
                  OnHold on_hold);
  void release_here(Instant now, std::vector<Decision>& released, OnHold on_hold);
  void sent_here(Instant now);

  // Beside the Policer's own.
  [[nodiscard]] Instant next_deadline() const;

  // Call the first after the address table has changed, and the second while it changes.
  void follow_table(Instant now);
  void outdate_charges();

  // Call the first before a slot is given limits, and give it the second's in their place. A slot stays
  // blocked for a new group while packets of its last one may yet be counted in it.
  void expect_limits(Instant now, GroupId slot, const GroupLimits& limits);
  [[nodiscard]] GroupLimits allowed(GroupId slot, const GroupLimits& limits) const;

  // Those that need stay blocked no longer. Give them their limits again.
  [[nodiscard]] std::vector<GroupId> take_rested_slots(Instant now);

  // Call the first once the bulletin lets no more packets pass. A worker may still have some in hand.
  void note_last_batches();
  [[nodiscard]] bool have_last_batches_ended() const { return last_batches_.have_ended(); }

  void collect_usage(Instant now, std::vector<Usage>& usage);
  void collect_talks(std::vector<Talk>& talks);
  void add_counters(ServerCounters& counters) const;
  [[nodiscard]] Instant last_packet() const;

 private:
  struct WorkerTicket {
    std::uint32_t worker = 0;
    Ticket ticket = 0;
  };
  struct Answer {
    WorkerTicket holder;
    Verdict verdict = Verdict::kDrop;
    bool is_unjudged = false;
    Instant token_end = kNever;
  };
  struct InFlight {
    Policer::Departure departure;
    Instant deadline;
    std::vector<std::uint64_t> replies;  // By worker: how many it must have sent.
  };

  void take_requests(Instant now, std::uint32_t index, OnHold on_hold);
  void take_shadow_packets(Instant now, Worker& worker, std::size_t most);
  void measure(Instant now, const ShadowPacket& packet);
  void note_overflows(Instant now, const Worker::Overflows& overflowed);
  void reply(Instant now);
  void follow_kernel_queue(Instant now);
  [[nodiscard]] bool serves(Instant now) const;
  [[nodiscard]] Instant last_packet_of_workers() const;
  void follow_limits(GroupId slot, const GroupLimits& before);
  void follow_exemption(GroupId slot);
  [[nodiscard]] bool is_resting(GroupId slot) const;

  Policer& policer_;
  const AddressTable& addresses_;
  KernelPath* kernel_;  // Null unless the server is attached.
  Bulletin own_bulletin_;
  Bulletin& bulletin_;  // That, or the kernel's.
  Lanes lanes_;
  Classifier classifier_{addresses_, lanes_, bulletin_};
  std::array<std::set<GroupId>, 64> exempt_slots_;  // By the place of their exempt_bit().
  bool threaded_;
  std::vector<std::unique_ptr<Worker>> workers_;
  std::vector<std::uint64_t> replies_;  // By worker: how many it has been given.

  std::vector<WorkerTicket> holders_;  // By the Policer's ticket.
  HeldAddresses held_;
  std::vector<Answer> answers_;
  std::vector<Decision> released_;
  std::vector<InFlight> flights_;  // Those from `flying_` on are kept for their memory.
  std::size_t flying_ = 0;
  Instant served_at_ = kLongAgo;
  bool behind_ = false;  // Requests are left over.
  bool many_requests_ = false;

  UsageTally usage_;
  BatchWatch last_batches_;
  SlotRests rests_;
  Instant rests_checked_ = kLongAgo;
};

}  // namespace tidegate
