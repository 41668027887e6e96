#pragma once

#include <memory>

#include "allocate/census.h"
#include "allocate/claim_table.h"
#include "allocate/fleet_view.h"

namespace tidegate {

// Knows whether several addresses share a busy cap. Only then does it keep a Census of them, answer the
// servers' lists, and tell plans how demand is spread over them.
class AddressSharing {
 public:
  AddressSharing(CapId cap, FleetView& fleet) : fleet_(fleet), cap_(cap) {}

  // Returns whether the piece calls for a new plan.
  [[nodiscard]] bool count(Instant now, ServerIndex server, const AddressList& piece,
                           const ClaimTable& claims);

  // These give demand its bands, before a plan. `is_discounted` if some asks count for less than their bytes.
  void describe_claims(Instant now, ClaimTable& claims);
  void describe_pooled(Instant now, const ClaimTable& claims, bool is_discounted, Demand& pooled);

  // Fills in `is_shared`, after a plan.
  void follow(Instant now, Fairness& planned);

 private:
  FleetView& fleet_;
  CapId cap_;
  MemberKey last_listed_ = 0;
  Instant shared_until_ = kLongAgo;
  std::unique_ptr<Census> census_;
};

}  // namespace tidegate
