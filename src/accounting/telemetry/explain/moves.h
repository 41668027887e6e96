#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "base/address.h"
#include "wire/telemetry.pb.h"

// Works out which addresses went from which group to which, from the groups' changes of members.
namespace tidegate::telemetry {

// The addresses inside one prefix that a group lost and gained in one change. Both lists are covers.
struct Transfer {
  wire::Answer::Holder::Other group;
  std::vector<Prefix> lost;
  std::vector<Prefix> gained;
};

// Takes the packed lists of a MemberChange. A prefix that was only split departs whole and arrives in pieces,
// so addresses that are in both lists have not moved.
[[nodiscard]] Transfer transfer_within(const Prefix& subject, std::string_view departed,
                                       std::string_view arrived);

// Takes the transfers of one version of the configuration. Gives a move, without its time, for each pair of
// groups between which addresses went.
[[nodiscard]] std::vector<wire::Answer::Holder::Move> moves_in(std::span<const Transfer> transfers);

}  // namespace tidegate::telemetry
