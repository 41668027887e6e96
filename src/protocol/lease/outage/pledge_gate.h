#pragma once

#include <algorithm>
#include <cstdint>

#include "lease/outage/outage_record.h"
#include "lease/server/server_context.h"

namespace tidegate::lease {

// Decides when a server's process may begin to pledge. A pledge tells others that they may go on with this
// server's version, so that version must be no older than any that an earlier process was counted as having.
// Any of these shows that:
//
// - A lease, or other proof that the server has every change from before its start.
// - The word of an allocator that has restarted alone, and of most witnesses, if its VersionRecord agrees.
//   Either disk may be old, but a change is forgotten only if both are.
// - A proof of N - K pledges from others. If K + 1 servers had a version, one of those others did.
// - The version in its OutageRecord, together with a peer's word that the same outage still lasts. Without
//   that word, the record could be from an earlier outage, and the server have run on another machine since.
// - The version of a process on this machine that could pledge until a moment ago.
class PledgeGate {
 public:
  PledgeGate(Instant now, ServerContext& context, ServerDisk& disk)
      : context_(context), started_(now), record_(disk) {}

  // A peer's word is taken from the start, because that peer may be the next to restart.
  void on_request(const wire::PledgeRequest& request);

  // The server has every change that was saved before `current_as_of`. `has_proof` is of N - K pledges, now.
  void update(Instant now, Instant current_as_of, bool has_proof);

  void open(Instant now) { pledges_from_ = std::min(pledges_from_, now); }

  // What showed a version to be new enough says nothing of another region's.
  void start_over() {
    pledges_from_ = kNever;
    same_outage_ = context_.outage_version = 0;
  }

  // A process that has had no lease gathers pledges from then on.
  [[nodiscard]] Instant seeks_from() const;
  [[nodiscard]] Instant pledges_from() const { return pledges_from_; }

 private:
  ServerContext& context_;
  Instant started_;
  OutageRecord record_;
  Instant pledges_from_ = kNever;
  std::uint64_t same_outage_ = 0;  // The outage version of a peer that bears the record out.
};

}  // namespace tidegate::lease
