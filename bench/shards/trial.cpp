#include "trial.h"

#include <algorithm>
#include <array>
#include <deque>
#include <numeric>
#include <set>
#include <thread>

#include "daemon/slice_threads.h"
#include "net/clock.h"
#include "scenario/random.h"
#include "session/agent.h"

namespace tidegate::bench {
namespace {

constexpr ShardMap kShards{.count = 24};
constexpr Duration kSetUp = 300ms;
constexpr Duration kWarmUp = 2s;
constexpr Duration kLength = 4s;
constexpr Duration kBin = 100ms;
constexpr Duration kRenewalGap = 20ms;
constexpr Duration kBatchGap = 500us;
constexpr std::uint32_t kPacketBytes = 1500;
constexpr std::size_t kCarriers = 8;
constexpr double kLoad = 1.5;
constexpr Rate kUnit{1'000'000};

using Bins = std::array<std::uint32_t, (kLength - kWarmUp) / kBin>;  // Packets forwarded.

// What all nodes agree on. It does not change while they run.
struct Setting {
  Region region;
  std::vector<GroupLimits> limits;  // By GroupId.
  std::vector<OwnerRoute> owners;   // By allocator.
  Instant start;
};

std::unique_ptr<Transport> open_transport(EventLoop& loop, NodeId self, const Transport::Receiver& receiver) {
  const Keyring keys = *Keyring::parse(std::string(32, 'k'));
  // A port that is free for TCP may be taken for UDP.
  for (int attempt = 0;; ++attempt) {
    auto opened = Transport::open(loop, {self, Endpoint::loopback(0), keys}, receiver);
    if (opened.ok() || attempt == 100) return std::move(opened).value();
  }
}

Duration own_time() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return to_duration(used);
}

class Server {
 public:
  Server(NodeId self, std::uint64_t seed, const Setting& setting)
      : transport(open_transport(loop, self,
                                 [this](Instant now, NodeId, const wire::Envelope& message) {
                                   agent_.receive(now, message.slice());
                                 })),
        forwarded(setting.limits.size()),
        setting_(setting),
        random_(seed, self.index),
        policer_(seed + self.index, kShards),
        agent_(self, policer_, *transport) {}

  void run() {
    agent_.set_region(local_now(), setting_.region);
    for (GroupId group = 1; group < setting_.limits.size(); ++group)
      policer_.gates().set_limits(local_now(), group, setting_.limits[group]);
    serve_until(setting_.start + kWarmUp);
    const std::uint64_t asks_before = agent_.stats().token_requests;
    const Duration time_before = own_time();
    counted_before = transport->counters();
    serve_until(setting_.start + kLength);
    asks = agent_.stats().token_requests - asks_before;
    time_used = own_time() - time_before;
  }

  EventLoop loop;
  std::unique_ptr<Transport> transport;
  std::vector<GroupId> traffic;  // Each group that it carries, once for each unit of its cap.
  std::vector<Bins> forwarded;   // By GroupId.
  std::uint64_t asks = 0;
  Duration time_used{};
  TransportCounters counted_before;  // Until the end of the warm-up.

 private:
  void serve_until(Instant end) {
    for (Instant now = local_now(); now < end; now = local_now()) {
      const Instant next_round = now + kBatchGap;
      loop.run_once(kLongAgo);
      transport->deliver_waiting();
      now = local_now();
      if (now >= renewed_ + kRenewalGap) renew(now);
      forward(now);
      if (now >= agent_.next_deadline()) agent_.tick(now);
      transport->flush();
      std::this_thread::sleep_for(next_round - local_now());
    }
  }

  void renew(Instant now) {
    LeaseTerms terms;
    terms.owners.assign(setting_.owners.begin(), setting_.owners.end());
    terms.lease = terms.short_lease = 1;
    terms.lease_until = terms.vouched_until = terms.short_lease_until = now + kLeaseLength;
    agent_.set_lease_terms(renewed_ = now, terms);
  }

  void forward(Instant now) {
    released_.clear();
    policer_.release(now, released_);
    for (const Decision& decision : released_) count(now, held_[decision.ticket], decision);
    const double per_second = static_cast<double>(traffic.size()) * kLoad * kUnit.bits_per_second / 8 /
                              kPacketBytes / static_cast<double>(kCarriers);
    headers_.clear();
    charges_.clear();
    for (next_packet_ = std::max(next_packet_, setting_.start); !traffic.empty() && next_packet_ <= now;
         next_packet_ += from_seconds(random_.exponential() / per_second)) {
      const GroupId group = traffic[random_.below(static_cast<std::uint32_t>(traffic.size()))];
      headers_.push_back({.source = Address::ipv4(group), .length = kPacketBytes});
      charges_.push_back({.source = group, .length = kPacketBytes});
    }
    decisions_.resize(headers_.size());
    policer_.admit(now, headers_, charges_, decisions_);
    for (std::size_t i = 0; i < decisions_.size(); ++i) {
      if (decisions_[i].verdict == Verdict::kHold) held_[decisions_[i].ticket] = charges_[i].source;
      count(now, charges_[i].source, decisions_[i]);
    }
    policer_.sent(now);
  }

  void count(Instant now, GroupId group, const Decision& decision) {
    const Duration judged = now - setting_.start - kWarmUp;
    if (passes(decision.verdict) && judged >= 0s && judged < kLength - kWarmUp)
      ++forwarded[group][judged / kBin];
  }

  const Setting& setting_;
  scenario::Random random_;
  Policer policer_;
  Agent agent_;
  Instant renewed_ = kLongAgo;
  Instant next_packet_ = kLongAgo;
  std::vector<GroupId> held_ = std::vector<GroupId>(kMaxHeldPackets);
  std::vector<PacketHeader> headers_;
  std::vector<Charge> charges_;
  std::vector<Decision> decisions_;
  std::vector<Decision> released_;
};

struct Allocator {
  Allocator(EventLoop& loop, NodeId self, std::uint32_t thread_count, const Setting& setting)
      : transport(open_transport(loop, self, [](Instant, NodeId, const wire::Envelope&) {})),
        service(self, *transport) {
    service.set_shards(kShards);
    threads = SliceThreads::start(*transport, service, thread_count).value();
    std::ignore = service.set_region(local_now(), setting.region);
    for (GroupId group = 1; group < setting.limits.size(); ++group)
      service.set_limits(local_now(), group, setting.limits[group]);
  }

  void renew(Instant now, const OwnerRoute& own) {
    const Instant until = now + kLeaseLength;
    service.set_owner_lease(
        now, {.ballot = own.ballot, .shards = own.shards, .until = until, .vouched_until = until});
    service.tick(now);
    transport->flush();
  }

  std::unique_ptr<Transport> transport;
  SliceService service;
  std::unique_ptr<SliceThreads> threads;
  TransportCounters counted_before;  // Until the end of the warm-up.
};

// Caps run from 2 to 10 Mbps, and most are small.
Setting draw_setting(const Trial& trial, scenario::Random& random) {
  Setting setting{.region = {.roster_version = 1}, .limits = {GroupLimits{}}};
  setting.region.min_cap = kUnit;
  for (std::uint16_t server = 0; server < trial.servers; ++server)
    setting.region.servers.push_back({server_id(server)});
  for (GroupId group = 1; group <= trial.caps; ++group) {
    const Rate cap{static_cast<std::uint64_t>(random.log_between(2, 11)) * kUnit.bits_per_second};
    setting.limits.push_back({.caps = {cap, cap}, .serial = group});
  }
  for (std::uint16_t index = 0; index < trial.allocators; ++index)
    setting.owners.push_back({.ballot = Ballot{kMaxNodeIndex} + index, .shards = {}, .round_trip = 200us});
  for (ShardId shard = 0; shard < kShards.count; ++shard)
    setting.owners[shard % trial.allocators].shards.set(shard);
  return setting;
}

void deal_traffic(const Setting& setting, scenario::Random& random, std::deque<Server>& servers) {
  for (GroupId group = 1; group < setting.limits.size(); ++group) {
    const std::uint64_t units = setting.limits[group].caps[0].bits_per_second / kUnit.bits_per_second;
    for (std::size_t i = 0; i < kCarriers; ++i) {
      std::vector<GroupId>& traffic =
          servers[random.below(static_cast<std::uint32_t>(servers.size()))].traffic;
      traffic.insert(traffic.end(), units, group);
    }
  }
}

Outcome judge(const Setting& setting, const std::deque<Server>& servers,
              const std::deque<Allocator>& allocators) {
  const double seconds = to_seconds(kLength - kWarmUp);
  Outcome outcome{.emptiest_second = 1};
  const auto rate = [&](std::uint64_t after, std::uint64_t before) {
    return static_cast<double>(after - before) / seconds;
  };
  for (const Server& server : servers) {
    const TransportCounters& counted = server.transport->counters();
    outcome.datagrams_in += rate(counted.messages_sent, server.counted_before.messages_sent);
    outcome.bytes_in += rate(counted.bytes_sent, server.counted_before.bytes_sent);
    outcome.asks_per_second += static_cast<double>(server.asks) / seconds;
    outcome.busiest_server = std::max(outcome.busiest_server, to_seconds(server.time_used) / seconds);
  }
  for (GroupId group = 1; group < setting.limits.size(); ++group) {
    Bins sum{};
    for (const Server& server : servers)
      std::ranges::transform(sum, server.forwarded[group], sum.begin(), std::plus());
    for (const auto* bin = sum.begin(); bin + 1s / kBin <= sum.end(); ++bin) {
      const double bits = 8.0 * kPacketBytes * std::reduce(bin, bin + 1s / kBin);
      const double part = bits / static_cast<double>(setting.limits[group].caps[0].bits_per_second);
      outcome.emptiest_second = std::min(outcome.emptiest_second, part);
      outcome.fullest_second = std::max(outcome.fullest_second, part);
    }
  }
  for (const Allocator& allocator : allocators) {
    const TransportCounters counted = allocator.threads->counters();
    outcome.datagrams_out += rate(counted.messages_sent, allocator.counted_before.messages_sent);
    outcome.bytes_out += rate(counted.bytes_sent, allocator.counted_before.bytes_sent);
    std::set<SliceThreadId> threads;
    for (ShardId shard = 0; shard < kShards.count; ++shard) {
      const ShardLoad load = allocator.service.load(local_now(), shard);
      if (load.owned) threads.insert(load.thread);
      outcome.slice_cores += load.busy;
    }
    outcome.receiving_cores += allocator.service.receiving_load();
    outcome.threads_in_use += threads.size();
  }
  return outcome;
}

}  // namespace

Outcome play(const Trial& trial) {
  scenario::Random random(trial.seed);
  Setting setting = draw_setting(trial, random);
  EventLoop loop;
  std::deque<Allocator> allocators;
  std::deque<Server> servers;
  for (std::uint16_t index = 0; index < trial.allocators; ++index)
    allocators.emplace_back(loop, allocator_id(index), trial.threads, setting);
  for (std::uint16_t index = 0; index < trial.servers; ++index) {
    Transport& own = *servers.emplace_back(server_id(index), trial.seed, setting).transport;
    for (std::uint16_t other = 0; other < trial.allocators; ++other) {
      own.set_address(allocator_id(other), allocators[other].transport->address());
      allocators[other].transport->set_address(server_id(index), own.address());
    }
  }
  deal_traffic(setting, random, servers);
  setting.start = local_now() + kSetUp;
  {
    std::vector<std::jthread> running;
    running.reserve(servers.size());
    for (Server& server : servers) running.emplace_back(&Server::run, &server);
    for (Instant now = local_now(); now < setting.start + kLength; now = local_now()) {
      for (std::size_t i = 0; i < allocators.size(); ++i) {
        allocators[i].renew(now, setting.owners[i]);
        if (now < setting.start + kWarmUp) allocators[i].counted_before = allocators[i].threads->counters();
      }
      loop.run_once(now + kRenewalGap);
    }
  }
  return judge(setting, servers, allocators);
}

}  // namespace tidegate::bench
