#pragma once

#include <cstdint>

#include "base/node_id.h"
#include "lease/outage/override.h"
#include "lease/roster.h"
#include "lease/stamper.h"
#include "lease/terms.h"
#include "wire/outbox.h"

namespace tidegate::lease {

// What the parts of a server's lease client share.
struct ServerContext {
  NodeId self;
  Stamper stamper;
  Outbox& outbox;
  Roster roster;
  std::uint64_t version = 0;         // Of the configuration in force.
  std::uint32_t unprepared = 0;      // See wire::Heartbeat.
  std::uint64_t unrecorded = 0;      // Likewise.
  Duration idle{};                   // Likewise.
  bool outage_on_disk = false;       // Likewise.
  bool disk_fails = false;           // Likewise.
  bool has_port_fault = false;       // Likewise.
  std::string port_fault;            // Likewise.
  bool wants_attestation = false;    // Likewise.
  Override override;                 // Likewise.
  OutagePolicy policy_in_use{};      // Likewise.
  std::uint64_t outage_version = 0;  // See wire::PledgeRequest.
  std::uint64_t least_version = 0;   // See VersionRecord.
  bool trusts_table = true;          // Likewise.
  LeaseTerms terms;

  // As much of the terms' `headless_until` as pledges prove. An override adds to that without proof.
  Instant proved_headless_until = kLongAgo;
};

}  // namespace tidegate::lease
