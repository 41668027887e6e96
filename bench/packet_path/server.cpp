#include "server.h"

#include "base/check.h"

namespace tidegate::bench {
namespace {

constexpr Duration kRenewalGap = 50ms;

// The other machines run on the server's control thread, but must not lose their leases when that is late.
constexpr Duration kOthersLease = 60s;

LeaseTerms terms_of(std::uint64_t lease, Instant until) {
  return {.lease = lease,
          .lease_until = until,
          .vouched_until = until,
          .short_lease = lease,
          .short_lease_until = until,
          .owners = {{.ballot = kMaxNodeIndex}}};
}

}  // namespace

Server::Server(Instant now, const Traffic& traffic, std::size_t workers)
    : self_(members_.emplace_back(0, static_cast<Outbox&>(*this))),
      coordinator_(now, self_.policer, table_,
                   {.workers = workers, .lanes = {.threaded = true}, .sample_talkers = true}) {
  const Instant start = now - 2s;
  Region region{{.max_servers = kServers}};
  for (std::uint16_t i = 0; i < kServers; ++i) {
    if (i > 0) members_.emplace_back(i, static_cast<Outbox&>(*this));
    region.servers.push_back({.id = server_id(i), .state = ServerState::kActive});
  }
  std::ignore = owner_.set_region(start, region);
  for (Member& member : members_) member.agent.set_region(start, region);
  for (const auto& [member, group] : traffic.members) table_.insert(member, group);
  for (GroupId group = 1; group <= kGroups; ++group) set_cap(start, group, traffic.caps[group]);
  coordinator_.bulletin().serves_until.set(kNever);
  coordinator_.bulletin().uncapped_until.set(kNever);
  for (Instant time = start; time < now; time += 1ms) {
    serve_region(time);
    serve(time);
  }
  check(self_.agent.ready(now), "the owner has welcomed the server");
}

void Server::set_cap(Instant now, GroupId group, Rate cap) {
  const GroupLimits limits{.caps = {cap, cap}, .serial = group};
  owner_.set_limits(now, group, limits);
  self_.policer.gates().set_limits(now, group, limits);
}

void Server::serve(Instant now) {
  coordinator_.catch_up(now);
  self_.agent.set_lease_terms(now, terms_);
  for (const wire::SliceBundle& message : std::exchange(inbox_, {})) self_.agent.receive(now, message);
  coordinator_.take_requests(now, [](const Charge&) {});
  coordinator_.release(now);
  if (now >= self_.agent.next_deadline()) self_.agent.tick(now);
  if (now < next_collection_) return;
  next_collection_ = now + 1s;
  usage_.clear();
  talks_.clear();
  coordinator_.collect_usage(now, usage_);
  coordinator_.collect_talks(talks_);
}

Instant Server::next_deadline() const {
  return std::min({coordinator_.next_deadline(), self_.policer.next_deadline(), self_.agent.next_deadline()});
}

void Server::serve_region(Instant now) {
  const bool renews = now >= next_renewal_;
  if (renews) {
    next_renewal_ = now + kRenewalGap;
    terms_ = terms_of(terms_.lease + (now < terms_.lease_until ? 0 : 1), now + kLeaseLength);
    const Instant until = now + kOthersLease;
    owner_.set_owner_lease(now, {.ballot = terms_.owner(0).ballot, .until = until, .vouched_until = until});
  }
  for (const auto& [to, message] : std::exchange(others_mail_, {})) {
    if (to.role == Role::kServer) {
      members_[to.index].agent.receive(now, message);
    } else {
      owner_.receive(now, server_id(message.server()), message);
    }
  }
  if (now >= owner_.next_deadline()) owner_.tick(now);
  for (std::size_t i = 1; i < members_.size(); ++i) {
    if (renews) members_[i].agent.set_lease_terms(now, terms_of(1, now + kOthersLease));
    if (now >= members_[i].agent.next_deadline()) members_[i].agent.tick(now);
  }
}

void Server::send(NodeId to, const wire::Envelope& message) {
  if (to == server_id(0)) {
    inbox_.push_back(message.slice());
  } else {
    others_mail_.emplace_back(to, message.slice());
  }
}

}  // namespace tidegate::bench
