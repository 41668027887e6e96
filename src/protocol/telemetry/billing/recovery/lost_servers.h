#pragma once

#include <set>

#include "telemetry/billing/server_account.h"

// Books that were lost, or went back to old disks, do not know which servers ran meanwhile. The statements of
// those that are left tell them whose time is a gap.
namespace tidegate::telemetry {

// No book was whole before `second`, so whatever is older is of a lost region.
struct Founding {
  Second second = 0;  // 0 in a region of an earlier release.
  std::set<std::uint16_t> servers;
};

// Call it with each statement, and its server's account as it was before it admitted that.
void recall_lost_servers(const Founding& founding, std::uint16_t server, const ServerAccount& before,
                         const wire::Statement& statement, ServerAccounts& accounts);

}  // namespace tidegate::telemetry
