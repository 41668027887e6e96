#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <memory>
#include <optional>
#include <span>

#include "datapath/backlog_board.h"
#include "datapath/bulletin.h"
#include "datapath/lanes.h"
#include "datapath/stall_memory.h"
#include "node/classifier.h"
#include "node/held_lines.h"
#include "node/hold_quota.h"
#include "node/packet_outcomes.h"
#include "node/talker_sampler.h"
#include "packet/address_table.h"

namespace tidegate {

// Polices the packets of one core. It takes no lock, makes no system call and allocates nothing. What it
// cannot decide it holds, and *defers* to the control thread.
//
// A batch is any calls of release() and admit(), the sending of what they pass, and then sent(). `now` never
// goes back.
class Worker {
 public:
  // On the control thread, before any batch.
  Worker(Instant now, Lanes& lanes, const AddressTable& addresses, const Bulletin& bulletin,
         std::uint64_t seed, bool sample_talkers);

  // Fills in one decision for each packet. The caller keeps a held packet under its ticket.
  void admit(Instant now, std::span<const PacketHeader> packets, std::span<Decision> decisions);

  // The two halves of that. Charges hold until table_version() changes, which must be read first.
  [[nodiscard]] std::uint32_t table_version() const { return bulletin_.table_version.load(); }
  void classify(std::span<const PacketHeader> packets, std::span<Charge> charges);
  void admit(Instant now, std::span<const PacketHeader> packets, std::span<const Charge> charges,
             std::span<Decision> decisions);

  // That packet, which is about to be admitted, pays its caps but ranks with the traffic within minimums.
  void favour(Instant now, const PacketHeader& header);

  // See Classifier.
  void find_customers(std::span<const PacketHeader> packets, std::span<Charge> charges);
  [[nodiscard]] bool has_exemptions() const { return classifier_.has_exemptions(); }
  [[nodiscard]] GroupId customer_of(GroupId slot) const { return classifier_.customer_of(slot); }
  [[nodiscard]] Party party_of(const PacketHeader& packet) {
    reader_.quiescent();
    return classifier_.party_of(packet);
  }

  [[nodiscard]] bool is_blocked(CapId cap) const {
    return (lanes_.terms(cap).flags.get() & LaneTerms::kBlocked) != 0;
  }

  // This worker's bytes a second, if all workers of the region shared the cap evenly. None if it is
  // unlimited.
  [[nodiscard]] std::optional<double> even_bytes_of(CapId cap) const {
    const LaneTerms& terms = lanes_.terms(cap);
    if ((terms.flags.get() & LaneTerms::kUncapped) != 0) return std::nullopt;
    return lanes_.cap_bytes(cap) * lanes_.even_part();
  }

  // Writes the held packets whose fate is now decided, as far as there is room, and returns how many.
  [[nodiscard]] std::size_t release(Instant now, std::span<Decision> released);
  [[nodiscard]] std::size_t held() const { return held_.size(); }
  [[nodiscard]] bool has_releases() const;  // Apart from packets that wait for room in a lane.

  // Returns whether the node has had every reminder that has come. It may wait for that, until the given
  // time.
  using Heed = absl::FunctionRef<bool(Instant)>;

  // What has passed in this batch must have left by then, or be dropped. Ask last of all before each send:
  // only a reminder can show that the clock has stood still.
  [[nodiscard]] Instant send_deadline(Heed heed) const { return send_deadline(heed, leave_by()); }

  // The same for some of those packets, so that one old token does not cost a whole batch. `own` is the
  // earliest of their leave_by(), which is the end of a packet's hold or token. Without a ticket it is the
  // batch's earliest. A ticket is one that release() has passed, and holds until the next admit().
  [[nodiscard]] Instant send_deadline(Heed heed, Instant own) const;
  [[nodiscard]] Instant leave_by() const { return leave_by_; }
  [[nodiscard]] Instant leave_by(Ticket ticket) const { return leave_by_ticket_[ticket]; }

  // How many of these packets, from the first, one system call may send. At least one.
  [[nodiscard]] std::size_t fit_in_one_call(std::span<const Charge> charges) const {
    return policer_.fit_in_one_call(charges);
  }

  void sent(Instant now);

  // Whether a packet that has passed may leave after that deadline too, as no cap pays for it. It waits for
  // nothing.
  [[nodiscard]] bool may_leave_late(Instant now, const PacketHeader& header, Heed heed);

  // These book packets that have passed in this batch, but will not leave. They are not billed.
  void count_unsent(const PacketHeader& header);

  // Tells the `peer` of a packet that was put to one end's caps alone, and dropped.
  void count_refused_for(const Address& peer, PacketHeader header, Direction refusing);
  void count_all_unsent() { outcomes_.withdraw_all(); }

  // Leaves a packet of this batch unbilled while it waits in a queue behind the server. Pass the result to
  // settle() when it has left that queue, or has been dropped there.
  [[nodiscard]] Charge postpone(const PacketHeader& header) {
    const Charge charge = outcomes_.postpone(header, charge_of(header));
    counters_.postponed_bytes.add(charge.length);
    return charge;
  }
  void settle(const Charge& charge, bool has_left) {
    outcomes_.settle(charge, has_left);
    counters_.postponed_bytes.set(counters_.postponed_bytes.get() - charge.length);
  }
  [[nodiscard]] BacklogDebt::Caps enforced_caps(const Charge& charge) const {
    return policer_.enforced_caps(charge);
  }
  [[nodiscard]] BacklogBoard& backlog() { return backlog_; }

  // Says that such a queue may have dropped packets which cannot be identified. This second becomes a gap.
  void note_left(Instant now) { counters_.last_packet.set(now); }  // A stall may have held the batch up.
  void doubt_bill() { counters_.billing_doubts.add(1); }

  // Books a packet that the caller drops in place of admit(), because it cannot reach the next hop.
  void count_lost(Instant now, const PacketHeader& header, PacketOutcomes::Loss loss);

  // Call it between batches before sleeping, or old address tables are not freed.
  void rest() { reader_.offline(); }

  // A worker that holds packets must run batches often, so a longer gap shows a stall. This says that it does
  // so even when it holds none, at least every kIdleBatchGap.
  static constexpr Duration kIdleBatchGap = 4ms;
  void promise_batches() { always_polls_ = true; }

  // Of TCP that waits for lanes. An owner with the memory may allow more, for slices over 12 Gbps.
  void hold_up_to(std::size_t bytes) { most_held_bytes_ = bytes; }

 private:
  friend class WorkerCoordinator;

  using Overflows = LanePolicer::Overflows;

  struct Request {
    PacketHeader header;
    Charge charge;
    Ticket ticket = 0;
    Overflows overflowed{};
    std::uint32_t table_version = 0;  // No later than that of `charge`.
    Instant at;                       // When it may have come to the socket.
  };
  struct Reply {
    Decision decision;
    bool is_unjudged = false;  // It is dropped, and no cap has counted that.
    Instant slices_deadline;
    Instant token_end;
    std::uint64_t revocations = 0;  // A later one voids both.
    Instant decided_at;
  };

  struct Counters {
    Published<std::uint64_t> unknown_passed_packets;
    Published<std::uint64_t> unknown_passed_bytes;
    Published<std::uint64_t> unknown_dropped_packets;
    Published<std::uint64_t> unknown_dropped_bytes;
    Published<std::uint64_t> out_of_service_packets;
    Published<std::uint64_t> unpoliced_packets;
    Published<std::uint64_t> unattributed_packets;
    Published<std::uint64_t> billing_doubts;
    Published<std::uint64_t> postponed_bytes;
    Published<Instant> last_packet{kLongAgo};
    Published<Instant> behind_at{kLongAgo};      // When a release last left TCP that it had not got to.
    Published<Instant> backlog_until{kLongAgo};  // See StallMemory.
  };

  void begin(Instant now);
  void look_for_stall(Instant now);
  [[nodiscard]] Instant paid_until(Instant own) const;
  void note_leave_by(Ticket ticket, Instant time);
  [[nodiscard]] Instant table_deadline() const;
  void admit(Instant now, std::span<const PacketHeader> packets, std::span<const Charge> charges,
             std::span<Decision> decisions, std::uint32_t charged_at);
  void decide(Instant now, std::span<const PacketHeader> packets, std::span<const Charge> charges,
              std::span<Decision> decisions);
  void pass_or_decide_again(Instant now, const PacketHeader& header, Charge charge, Decision& decision,
                            std::size_t place);
  void pass_unpoliced(Instant now, std::span<const PacketHeader> packets, std::span<const Charge> charges,
                      std::span<Decision> decisions);
  void police(Instant now, std::span<const PacketHeader> packets, std::span<const Charge> charges,
              std::span<Decision> decisions);
  template <std::size_t kEnds>
  void police_run(Instant now, std::span<const PacketHeader> packets, std::span<const Charge> charges,
                  std::span<Decision> decisions, std::size_t first);
  template <std::size_t kEnds>
  [[nodiscard]] std::uint64_t spend_credit(std::span<const Charge> charges);
  [[nodiscard]] Decision police_one(Instant now, const PacketHeader& header, const Charge& charge);
  [[nodiscard]] LanePolicer::Ruling rule(Instant now, const PacketHeader& header, const Charge& charge);
  [[nodiscard]] std::optional<Verdict> decide_unknown(const Charge& charge);
  [[nodiscard]] bool take_favour(const PacketHeader& header);
  [[nodiscard]] bool is_behind_line(Instant now, const PacketHeader& header, const Charge& charge);
  [[nodiscard]] Decision hold(Instant now, PacketHeader header, const Charge& charge, Overflows overflowed);
  void defer(Instant now, Ticket ticket, Overflows overflowed);
  [[nodiscard]] bool must_defer(Instant now, const HeldLines::Line& line) const;
  [[nodiscard]] Decision take_reply(Instant now, const Reply& reply, bool is_prompt);
  [[nodiscard]] bool drop_if_overdue(Instant now, Instant leave_by, const Charge& charge);
  [[nodiscard]] bool drop_if_regrouped(const PacketHeader& header, const Charge& charge);
  void take_prompt_replies(std::span<Decision> decisions);
  [[nodiscard]] std::size_t serve_waiters(Instant now, HeldLines::Line& line, std::span<Decision> released);
  [[nodiscard]] bool may_wait_on(Instant now, HeldLines::Packet& packet);
  [[nodiscard]] bool has_waiters() const { return !held_.with_waiters().empty(); }
  [[nodiscard]] Charge charge_of(const PacketHeader& header);

  const Lanes& lanes_;
  Classifier classifier_;
  const Bulletin& bulletin_;
  Quiescence::Reader reader_;
  LanePolicer policer_;
  HeldLines held_;
  std::unique_ptr<Instant[]> leave_by_ticket_ = std::make_unique_for_overwrite<Instant[]>(kMaxHeldPackets);
  std::size_t most_held_bytes_ = tuning::kMostHeldBytes;
  HoldQuota quota_;
  std::unique_ptr<TalkerSampler> talkers_;
  PacketOutcomes outcomes_;

  std::vector<PacketHeader> favoured_;
  Instant favoured_at_;

  StallMemory stalls_;
  bool always_polls_ = false;
  Instant seen_at_ = kNever;  // When a batch last began or ended, unless it may have slept since.

  // The batch in hand.
  bool in_batch_ = false;
  bool used_credit_ = false;
  Instant leave_by_ = kNever;
  Instant trusts_table_until_ = kNever;  // To say which packets have no cap, if it does at all.
  std::uint64_t table_revocations_ = 0;  // As it began.
  std::uint32_t table_version_ = 0;      // As the last batch ended.
  Instant slices_deadline_ = kNever;
  bool has_payments_ = false;      // That the control thread has made.
  std::uint64_t revocations_ = 0;  // As of the first.
  std::uint64_t replies_taken_ = 0;
  std::size_t steps_left_ = 0;  // Of one release().

  BacklogBoard backlog_;
  alignas(64) Counters counters_;
  alignas(64) std::atomic<std::uint64_t> replies_sent_ = 0;  // Their packets have left, or been dropped.
  std::atomic<std::uint64_t> batches_ = 0;  // Counts their beginnings and ends, so it is odd during one.
  boost::lockfree::spsc_queue<Request> requests_;
  boost::lockfree::spsc_queue<Reply> replies_;
  boost::lockfree::spsc_queue<ShadowPacket> shadow_packets_;
};

}  // namespace tidegate
