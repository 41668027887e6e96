#pragma once

#include <cstdint>

#include "lease/outage_record.h"
#include "lease/server_context.h"

namespace tidegate::lease {

// Decides when a server's process may begin to pledge. A pledge tells others that they may go on with this
// server's version, so that version must be no older than any that an earlier process was counted as having.
// Any of these shows that:
//
// - A lease, or other proof that the server has every change from before its start.
// - A proof of N - K pledges from others. If K + 1 servers had a version, one of those others did.
// - The version in its OutageRecord, together with a peer's word that the same outage still lasts. Without
//   that word, the disk could be an old one from an earlier outage.
class Recovery {
 public:
  struct Evidence {
    Instant current_as_of;             // The server has every change that was saved before then.
    bool has_proof = false;            // Of N - K pledges, now.
    std::uint64_t outage_version = 0;  // See wire::Pledges.
  };

  Recovery(Instant now, ServerContext& context, ServerDisk& disk)
      : context_(context), started_(now), record_(disk) {}

  void update(Instant now, const Evidence& evidence);

  // A process that has had no lease gathers pledges from then on.
  [[nodiscard]] Instant seeks_from() const;
  [[nodiscard]] Instant pledges_from() const { return pledges_from_; }

  // This server's own word; see wire::Pledges.
  [[nodiscard]] std::uint64_t outage_version() const { return outage_version_; }

 private:
  ServerContext& context_;
  Instant started_;
  OutageRecord record_;
  Instant pledges_from_ = kNever;
  std::uint64_t outage_version_ = 0;
};

}  // namespace tidegate::lease
