#include "recording.h"

#include <deque>

#include "base/check.h"
#include "net/frame.h"
#include "packet/address_table.h"
#include "scenario/schedule.h"
#include "session/agent.h"

namespace tidegate::bench {
namespace {

wire::Envelope parse(NodeId receiver, const Datagram& datagram) {
  const std::optional<Frame> frame = open_frame(keys(), receiver, datagram.bytes);
  wire::Envelope message;
  check(frame && message.ParseFromString(std::string(frame->payload)), "a frame is sound");
  return message;
}

// A real policer and agent, whose leases never lapse.
class Server : private Outbox {
 public:
  Server(ServerIndex index, const scenario::Scenario& scenario, std::vector<Datagram>& mail)
      : index_(index),
        mail_(mail),
        policer_(scenario.seed + index),
        agent_(server_id(index), policer_, *this) {
    agent_.set_region(kStart, region_of(scenario));
    for_each_group(scenario, [&](GroupId group, const GroupLimits& limits) {
      policer_.gates().set_limits(kStart, group, limits);
    });
  }

  void receive(Instant now, const Datagram& datagram) {
    agent_.receive(now, parse(server_id(index_), datagram).slice());
  }

  void offer(Instant now, const PacketHeader& header, const Charge& charge) {
    Decision decision;
    policer_.admit(now, {&header, 1}, {&charge, 1}, {&decision, 1});
    policer_.sent(now);
  }

  void tick(Instant now) {
    if (renews_leases(now)) renew(now);
    if (now >= policer_.next_deadline()) {
      std::vector<Decision> released;
      policer_.release(now, released);
      policer_.sent(now);
    }
    if (now >= agent_.next_deadline()) agent_.tick(now);
  }

 private:
  void renew(Instant now) {
    LeaseTerms terms;
    terms.owners = {{.ballot = kBallot}};
    terms.lease = terms.short_lease = 1;
    terms.lease_until = terms.vouched_until = terms.short_lease_until = now + kLeaseLength;
    agent_.set_lease_terms(now, terms);
  }

  void send(NodeId to, const wire::Envelope& message) override {
    mail_.push_back({index_, seal_frame(keys(), server_id(index_), to, message)});
  }

  ServerIndex index_;
  std::vector<Datagram>& mail_;
  Policer policer_;
  Agent agent_;
};

// The groups that each row's packets are charged to.
std::vector<Charge> charges_of(const scenario::Scenario& scenario) {
  AddressTable table;
  for (GroupId group = 1; group <= scenario.groups.size(); ++group) {
    for (const Prefix& member : scenario.groups[group - 1].members) table.insert(member, group);
  }
  std::vector<Charge> charges;
  charges.reserve(scenario.rows.size());
  for (const scenario::Row& row : scenario.rows)
    charges.push_back({table.find(row.source), table.find(row.destination)});
  return charges;
}

void count(const Datagram& datagram, Recording& recording) {
  const wire::Envelope message = parse(kOwner, datagram);
  std::vector<FlatAsk> asks;
  for (const wire::SliceMessage& part : message.slice().messages()) {
    const wire::SliceBatch& batch = part.frame().batch();
    TokenCodec().read_asks(batch,
                           [&](AskId, const Ask& ask) { asks.push_back({ask.parts[0].cap, ask.bytes}); });
    recording.receipts += batch.receipts_size();
    recording.reports += batch.reports_size();
  }
  ++recording.datagrams_in;
  recording.asks += asks.size();
  if (!asks.empty()) recording.batches.push_back(std::move(asks));
}

}  // namespace

Recording record(const scenario::Scenario& scenario) {
  const std::vector<Charge> charges = charges_of(scenario);
  std::vector<Datagram> mail;
  std::deque<Server> servers;
  for (ServerIndex index = 0; index < scenario.servers; ++index) servers.emplace_back(index, scenario, mail);
  OwnerRig owner(scenario);
  scenario::Schedule packets(scenario);
  Recording recording;
  auto& arrivals = recording.arrivals;
  std::span<const Datagram> answers;
  for (Instant now = kStart; now < kStart + scenario.duration; now += kStep) {
    arrivals.push_back(std::exchange(mail, {}));
    for (const Datagram& datagram : answers) servers[datagram.server].receive(now, datagram);
    answers = owner.step(now, arrivals.back());
    for (; !packets.done() && kStart + packets.packet().at <= now; packets.advance()) {
      const scenario::TimedPacket& packet = packets.packet();
      const scenario::Row& row = scenario.rows[packet.row];
      const Charge& groups = charges[packet.row];
      servers[packet.server].offer(now, {row.source, row.destination, packet.bytes},
                                   {groups.source, groups.destination, packet.bytes});
    }
    for (Server& server : servers) server.tick(now);
    if (arrivals.size() <= kWarmUpSteps) continue;
    for (const Datagram& datagram : arrivals.back()) count(datagram, recording);
    recording.datagrams_out += answers.size();
  }
  recording.digest = owner.digest();
  return recording;
}

}  // namespace tidegate::bench
