#pragma once

#include <deque>
#include <vector>

#include "node/worker_coordinator.h"
#include "session/agent.h"
#include "session/service.h"
#include "traffic.h"

namespace tidegate::bench {

// One server's packet path and control work, in a region with a real owner of the slices. The other servers
// are idle, messages take no time, and a lease that has run out is replaced at once.
class Server : private Outbox {
 public:
  // It has lain idle for two seconds by `now`.
  Server(Instant now, const Traffic& traffic, std::size_t workers);

  [[nodiscard]] AddressTable& table() { return table_; }
  [[nodiscard]] Worker& worker(std::size_t index) { return coordinator_.worker(index); }

  // What the server's control thread does.
  void serve(Instant now);
  [[nodiscard]] Instant next_deadline() const;

  // What other machines do.
  void serve_region(Instant now);

  void set_cap(Instant now, GroupId group, Rate cap);

 private:
  struct Member {
    Member(std::uint16_t index, Outbox& outbox) : agent(server_id(index), policer, outbox) {}

    Policer policer;
    Agent agent;
  };

  void send(NodeId to, const wire::Envelope& message) override;

  std::deque<Member> members_;
  Member& self_;
  AddressTable table_;
  WorkerCoordinator coordinator_;
  SliceService owner_{allocator_id(0), *this};
  std::vector<wire::SliceBundle> inbox_;
  std::vector<std::pair<NodeId, wire::SliceBundle>> others_mail_;
  LeaseTerms terms_;
  Instant next_renewal_ = kLongAgo;
  Instant next_collection_ = kLongAgo;
  std::vector<Usage> usage_;
  std::vector<Talk> talks_;
};

}  // namespace tidegate::bench
