#include "owner_rig.h"

#include <google/protobuf/arena.h>

#include <cstring>

#include "base/check.h"
#include "net/frame.h"

namespace tidegate::bench {

const Keyring& keys() {
  static const Keyring keyring = *Keyring::parse(std::string(32, 'k'));
  return keyring;
}

Region region_of(const scenario::Scenario& scenario) {
  Region region{.roster_version = 1};
  region.min_cap = Rate{1'000'000};
  for (ServerIndex server = 0; server < scenario.servers; ++server)
    region.servers.push_back({server_id(server)});
  return region;
}

void for_each_group(const scenario::Scenario& scenario,
                    absl::FunctionRef<void(GroupId, const GroupLimits&)> visit) {
  for (GroupId group = 1; group <= scenario.groups.size(); ++group) {
    GroupLimits limits = scenario.groups[group - 1].limits;
    limits.serial = group;
    visit(group, limits);
  }
}

OwnerRig::OwnerRig(const scenario::Scenario& scenario) {
  std::ignore = service_.set_region(kStart, region_of(scenario));
  for_each_group(scenario, [&](GroupId group, const GroupLimits& limits) {
    service_.set_limits(kStart, group, limits);
  });
}

std::span<const Datagram> OwnerRig::step(Instant now, std::span<const Datagram> arrivals) {
  sent_.clear();
  if (renews_leases(now))
    service_.set_owner_lease(
        now, {.ballot = kBallot, .until = now + kLeaseLength, .vouched_until = now + kLeaseLength});
  for (const Datagram& datagram : arrivals) receive(now, datagram);
  if (now >= service_.next_deadline()) service_.tick(now);
  return sent_;
}

void OwnerRig::receive(Instant now, const Datagram& datagram) {
  const std::optional<Frame> frame = open_frame(keys(), kOwner, datagram.bytes);
  alignas(std::max_align_t) std::array<char, 16384> room;
  google::protobuf::Arena arena(room.data(), room.size());
  wire::Envelope& message = *google::protobuf::Arena::CreateMessage<wire::Envelope>(&arena);
  check(frame && message.ParseFromArray(frame->payload.data(), static_cast<int>(frame->payload.size())),
        "a server's frame is sound");
  service_.receive(now, frame->sender, message.slice());
}

void OwnerRig::send(NodeId to, const wire::Envelope& message) {
  sent_.push_back({to.index, seal_frame(keys(), kOwner, to, message)});
  const std::string& bytes = sent_.back().bytes;
  std::uint64_t tag = 0;
  std::memcpy(&tag, &bytes[bytes.size() - sizeof tag], sizeof tag);
  digest_ = digest_ * 31 + tag;
}

}  // namespace tidegate::bench
