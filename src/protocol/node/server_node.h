#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/offload.h"
#include "base/region.h"
#include "base/server_disk.h"
#include "base/shard_map.h"
#include "base/time.h"
#include "consensus/old_disks/history.h"
#include "lease/terms.h"
#include "node/status.h"
#include "node/talk.h"
#include "packet/verdict.h"
#include "wire/outbox.h"

namespace tidegate {

class AddressTable;
class Bucket;
class KernelPath;
class Policer;
class Worker;
struct Estate;
struct PacketHeader;

enum class KeyStanding : std::uint8_t { kCluster, kOwn, kRevoked };

struct ServerOptions {
  NodeId id;
  std::vector<NodeId> seeds;               // Whom to ask for the first configuration: allocators, else peers.
  std::uint64_t seed = 0;                  // Must differ at each start: it names this process's leases.
  Offload offload = run_at_once;           // For building the tables of imports and snapshots.
  Offload offload_urgently = run_at_once;  // For writing a heavy change.
  ServerDisk& disk;                        // Must outlive the node.
  bool trial = false;                      // See RegionFile::trial.
  // Lets `explain` name a group's top talkers, for 1.4 to 2.0 ns a packet (journal/top-talkers.md). Every
  // real server turns it on. Off for the simulator and tests, where nothing reads the samples.
  bool sample_talkers = false;
  std::size_t workers = 0;       // On threads of their own. With none, the node's thread polices.
  bool never_hold = false;       // See tidegate_options, for `workers` too.
  KernelPath* kernel = nullptr;  // For an attached server, which needs a worker. Must outlive the node.
  Estate* estate = nullptr;      // For a server that another process may take over at any moment. Likewise.
  ShardMap shards;
};

// One forwarding server without its sockets. The daemon and the simulator drive it from one thread, with a
// `now` that never goes back. After any call that is not const, next_deadline() may have moved.
class ServerNode {
 public:
  ServerNode(Instant now, const ServerOptions& options, Outbox& outbox);
  ~ServerNode();

  // As an AllocatorNode's.
  [[nodiscard]] bool admits(Instant now, NodeId from, const wire::Envelope& message);
  void stamp(wire::Envelope& message) const;
  [[nodiscard]] std::vector<std::string> problems(Instant now) const;

  // Not OK once the region has a level that this program does not know. The node then takes no message, and
  // is never ready.
  [[nodiscard]] const absl::Status& failure() const;

  // The region of its table. Before it has heard any node, the one in which its disk last ran, if any.
  [[nodiscard]] consensus::RegionId expected_region() const;

  void receive(Instant now, NodeId from, const wire::Envelope& message);
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const;

  // ---- With workers: each is for one other thread, and tick() does their control work.

  [[nodiscard]] Worker& worker(std::size_t index);

  // ---- Without: these run worker 0 and its control work in turn.

  // Decides a batch, one decision for each packet. The caller keeps a held packet under its ticket.
  void admit(Instant now, std::span<const PacketHeader> packets, std::span<Decision> decisions);

  // Appends the held packets whose fate is now decided. Call it after each tick(), admit() and receive():
  // while any are due, next_deadline() stays in the past.
  void release(Instant now, std::vector<Decision>& released);

  // Says that all that they let pass has been sent by that worker's send_deadline(), or dropped. Neither
  // tick() nor receive() may come before this.
  void sent(Instant now);

  // ---- Either way

  // Whether routers should send this server traffic. A cordoned server says no, and forwards what still
  // comes.
  [[nodiscard]] bool ready(Instant now) const;

  // A server that cannot send to its next hop is not ready, whatever else holds.
  void set_can_send(bool can_send);

  // For `status`: what is wrong with an attached server's ports, or nothing. Call it in every turn.
  void set_port_fault(std::string_view text);

  // Whether its usage reaches its disk. It only tells the replicas, for `status`.
  void set_can_store(bool can_store);

  // With a revoked key it forwards no more than if it had been drained. With its own, see node/authority.h.
  void set_key(Instant now, KeyStanding key);

  // A part of a long message came at that time, and the rest is on its way.
  void note_message_arriving(Instant at);

  // The operator's switch. It ends with the process, unless the next one reads its estate.
  void set_override(Instant now, const Override& override);

  // See LeaseClient::judge_clock(). Like a reminder, it may come in the middle of a batch.
  [[nodiscard]] bool judge_clock(Instant now, bool wall_clock_jumped);

  // What that last returned. A reminder can raise the doubt too, so ask after each message.
  [[nodiscard]] bool doubts_clock() const;

  // May come before leave(): the server is no longer ready, and forwards what routers still send. It is worth
  // driving until withdrawn_at(), which moves with each packet, up to a few seconds from now.
  void withdraw(Instant now);
  [[nodiscard]] Instant withdrawn_at(Instant now) const;  // kNever before withdraw().

  // Begins a planned stop: the server stops forwarding and hands its slices back. Keep driving it until
  // has_left(), which comes within a lease's length whatever the network does.
  void leave(Instant now);
  [[nodiscard]] bool has_left(Instant now) const;

  // Once it has left: what lets the next process skip the wait at its start, if anything can. See handover.h.
  // After giving that, it takes no more part in leases.
  [[nodiscard]] std::optional<std::string> hand_over(Instant now);

  // For that process, before its first message. Each handover may be given to one process only.
  void inherit(Instant now, const std::string& handover, Duration age);

  // A node may be made while the server's last process still runs, to load its table, if it sends and gets
  // only the feed's messages. Call this when that process runs no more. It starts anew in all but the table.
  void take_over(Instant now);

  // Until then, it hears of newer versions only by this.
  void hear_of(Instant now, NodeId holder, std::uint64_t version);

  // Call it with take_over() or later, once that process's last write has ended and is synced. Until then the
  // node is no witness.
  void own_disk();

  // Has no servers and no replicas before the first configuration. The count rises whenever it changes,
  // or introduced() does.
  [[nodiscard]] const Region& region() const;
  [[nodiscard]] std::uint64_t region_changes() const;

  // Servers outside the roster that must be answered.
  [[nodiscard]] std::vector<ReplicaEntry> introduced() const;

  [[nodiscard]] ServerStatus status(Instant now) const;
  [[nodiscard]] const LeaseTerms& terms() const;
  [[nodiscard]] Instant current_until() const;  // From then on it is out of date, and withholds raises.
  [[nodiscard]] const AddressTable& addresses() const;
  [[nodiscard]] const Policer& policer() const;
  [[nodiscard]] const Bucket& bucket(CapId cap) const;

  // Appends each cap's traffic since the last call.
  void collect_usage(Instant now, std::vector<Usage>& usage);

  // Appends the packets sampled since the last call. Call it about once a second.
  void collect_talks(std::vector<Talk>& talks);

  // Caps of zero for an unused slot.
  [[nodiscard]] GroupLimits limits(GroupId slot) const;

 private:
  void serve_workers(Instant now);

  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tidegate
