// The customers of a plan of Family::kLoads: one scene of hard traffic, and the probe as a bystander.
//
// The auditor scores the floor of every cap that is offered more than it allows, so such traffic must be of a
// kind that one central shaper carries. Only huge trains are not, and their misses are counted apart.
#include <algorithm>

#include "scenario/script.h"
#include "sim/random_plan.h"

namespace tidegate::sim {
namespace {

using scenario::kImix;
using scenario::mbps;
using scenario::Pacing;
using scenario::Random;
using scenario::Row;
using Servers = std::vector<std::uint16_t>;

// What a run costs is mostly its packets.
constexpr double kScenePackets = 300'000;

constexpr Rate kSmallCap = mbps(10);
constexpr std::uint32_t kLongestTrain = 100;

// The largest packet or train that a central shaper carries near the cap, as a share of a second of that cap.
constexpr double kLargestRandomLump = 0.00125;  // If they come at random times.
constexpr double kLargestTrain = 0.025;         // If they come at equal gaps on each server,
constexpr double kLargestRound = 0.6;           // and one from each server makes no more than this.

// A stream, before its packets are chosen. `cap` is the lowest that it meets.
struct Stream {
  Address source = kOutsider;
  Address destination = kOutsider;
  Rate cap;
  double load = 0;
  Servers servers;
  Duration start{};
  Duration end = scenario::kLongestRun;
};

struct Packets {
  std::uint16_t bytes = 1500;
  Pacing pacing = Pacing::kEven;
  std::uint32_t train = 1;
};

[[nodiscard]] double bytes_per_second(Rate rate) { return static_cast<double>(rate.bits_per_second) / 8; }

class Stage {
 public:
  Stage(Random& random, scenario::Scenario& scenario)
      : random_(random), scenario_(scenario), all_(scenario::server_range(0, scenario.servers)) {}

  void bystander();
  void move();
  void trains();
  void crowd();
  void fan_in();
  void fan_out();
  void scan();
  void flood();
  void fast();

 private:
  Address add_group(std::string name, Rate cap);
  void send(const Stream& stream, const Packets& packets);

  // Sends the stream to one set of servers after another. Its load changes too, but stays near the cap.
  void send_moving(Stream stream, const Packets& packets, std::uint32_t moves);

  double near_cap() { return random_.log_between(1.02, 1.2); }
  Servers carriers() { return random_carriers(random_, all_.size()); }
  std::uint16_t any_length() {
    return one_of<std::uint16_t>(random_, {kImix, 576, 1250, 1500, 1500, 4000, 9000});
  }
  std::uint32_t any_count(double fewest, double most) {
    return static_cast<std::uint32_t>(random_.log_between(fewest, most + 1));
  }

  // From the smallest cap up to one that `load` fills with kScenePackets.
  Rate affordable_cap(double load, std::uint16_t bytes);

  // Any pacing that a central shaper carries near the cap, when it comes in this many streams.
  Packets paced(std::uint16_t bytes, Rate cap, std::size_t streams);
  [[nodiscard]] static std::uint32_t longest_train(std::uint16_t bytes, Rate cap, std::size_t streams);

  Random& random_;
  scenario::Scenario& scenario_;
  Servers all_;
};

// It is on every server, so that it meets the scene, and its floor is scored through most faults.
void Stage::bystander() {
  const Stream stream{.destination = add_group(std::string(kProbeGroup), kSmallCap),
                      .cap = kSmallCap,
                      .load = random_.chance(0.5) ? near_cap() : 1.5,
                      .servers = all_};
  send(stream, paced(one_of<std::uint16_t>(random_, {1250, 1500}), kSmallCap, all_.size()));
}

void Stage::move() {
  const std::uint16_t bytes = any_length();
  const Rate cap = random_.chance(0.4) ? kSmallCap : affordable_cap(1.2, bytes);
  Stream stream{.destination = add_group("mover", cap), .cap = cap};
  if (random_.chance(0.2)) std::swap(stream.source, stream.destination);
  send_moving(stream, paced(bytes, cap, all_.size()), 1 + random_.below(2));
}

void Stage::trains() {
  const auto bytes = one_of<std::uint16_t>(random_, {576, 1500, 1500, 1500, 9000});
  const bool any_size = random_.chance(0.25);
  const Rate cap = any_size ? times(kSmallCap, random_.log_between(1, 4)) : affordable_cap(1.2, bytes);
  const std::uint32_t longest = any_size ? kLongestTrain : longest_train(bytes, cap, all_.size());
  const std::uint32_t train = random_.chance(0.5) ? longest : 1 + random_.below(longest);
  const bool huge = train * bytes > kLargestTrain * bytes_per_second(cap);
  const Stream stream{.destination = add_group("trains", cap), .cap = cap};
  send_moving(stream,
              {bytes, Pacing::kBurst, huge ? train : std::min(train, longest_train(bytes, cap, all_.size()))},
              random_.below(2));
}

// Many groups over their caps on one server, beside one that is under its own.
void Stage::crowd() {
  const Servers server = random_subset(random_, 1, all_.size());
  const auto bytes = one_of<std::uint16_t>(random_, {1500, 1500, 4000, 9000});
  const double load = random_.chance(0.4) ? near_cap() : random_.between(1.5, 2.5);
  const double each = load * bytes_per_second(kSmallCap) / bytes * to_seconds(scenario_.duration);
  const std::uint32_t neighbours = any_count(10, std::clamp(2 * kScenePackets / each, 10.0, 300.0));
  Packets packets = paced(bytes, kSmallCap, 1);
  if (load >= 1.5 && random_.chance(0.3)) packets = {bytes, Pacing::kPoisson};
  if (load >= 1.5 && random_.chance(0.3))
    packets = {1500, Pacing::kBurst, 20 + random_.below(kLongestTrain - 19)};
  for (std::uint32_t i = 0; i <= neighbours; ++i) {
    send({.destination = add_group(i == 0 ? "under" : fmt::format("neighbour{}", i), kSmallCap),
          .cap = kSmallCap,
          .load = i == 0 ? random_.between(0.1, 0.8) : load,
          .servers = server},
         packets);
  }
}

// The senders together fill the receiver. Half the time each fills its own cap too, with traffic to outside.
void Stage::fan_in() {
  const std::uint32_t senders = any_count(2, 12);
  const bool full = random_.chance(0.5);
  const double load = full || random_.chance(0.5) ? near_cap() : near_cap() / senders;
  const auto bytes = one_of<std::uint16_t>(random_, {1250, 1500, 4000, 9000});
  const Rate cap = affordable_cap(senders * load * (full ? 2 : 1), bytes);
  const Address receiver = add_group("receiver", cap);
  const Packets packets = paced(bytes, cap, all_.size() * senders);
  const bool together = random_.chance(0.5);
  Servers servers = carriers();
  for (std::uint32_t i = 0; i < senders; ++i) {
    if (!together) servers = carriers();
    const Address sender = add_group(fmt::format("sender{}", i), cap);
    send({sender, receiver, cap, load, servers}, packets);
    if (full) send({sender, kOutsider, cap, load, servers}, packets);
  }
}

// The sender fills its cap. Some of its receivers are filled from outside.
void Stage::fan_out() {
  const std::uint32_t receivers = any_count(2, 30);
  const std::uint32_t full = random_.below(4);
  const double load = random_.chance(0.7) ? near_cap() : random_.between(1.5, 3);
  const auto bytes = one_of<std::uint16_t>(random_, {1250, 1500, 4000, 9000});
  const Rate cap = affordable_cap(load + 1.2 * full, bytes);
  const Address sender = add_group("sender", cap);
  const Packets packets = paced(bytes, cap, all_.size() * receivers);
  for (std::uint32_t i = 0; i < receivers; ++i) {
    const Address receiver = add_group(fmt::format("receiver{}", i), cap);
    send({sender, receiver, cap, load / receivers, carriers()}, packets);
    if (i < full) send({kOutsider, receiver, cap, near_cap(), carriers()}, packets);
  }
}

// One group over its cap sends small packets to very many others.
void Stage::scan() {
  const Rate cap = times(kSmallCap, random_.between(1, 2));
  const Address scanner = add_group("scanner", cap);
  const std::uint32_t targets = any_count(100, 10'000);
  const double load = random_.between(1.05, 2) / targets;
  const Servers servers = carriers();
  const Duration start = random_span(random_, 1ms, scenario_.duration - 4s);
  for (std::uint32_t i = 0; i < targets; ++i) {
    const Address target = add_group(fmt::format("target{}", i), kSmallCap);
    send({scanner, target, cap, load, {servers[i % servers.size()]}, start, start + 3500ms},
         {scenario::kSmallestPacket, Pacing::kPoisson});
  }
}

// Small packets at many times the cap, beside the group's usual traffic.
void Stage::flood() {
  const auto bytes =
      one_of<std::uint16_t>(random_, {scenario::kSmallestPacket, scenario::kSmallestPacket, 576});
  const Address victim = add_group("victim", kSmallCap);
  const Duration start = random_span(random_, 1ms, scenario_.duration - 4s);
  const double load = random_.log_between(3, bytes == scenario::kSmallestPacket ? 10 : 100);
  const Packets packets{bytes, one_of(random_, {Pacing::kEven, Pacing::kPoisson})};
  send({kOutsider, victim, kSmallCap, load, carriers(), start, start + 3500ms}, packets);
  const Address other = Address::ipv4(0x6441'0001);
  scenario_.groups.back().members.push_back(Prefix::single(other));
  send({kOutsider, other, kSmallCap, random_.between(0.1, 0.8), carriers()}, {1500, Pacing::kPoisson});
}

// Caps at their true size, the larger the rarer. The traffic lasts just long enough to score a floor, twice
// if it moves, or for as long as its packets can be afforded.
void Stage::fast() {
  const double gbps =
      random_.chance(0.04) ? one_of(random_, {100.0, 200.0, 400.0}) : random_.log_between(1, 25);
  const Rate cap = times(mbps(1000), gbps);
  Stream stream{.destination = add_group("fast", cap), .cap = cap};
  if (random_.chance(0.3)) stream.source = add_group("sender", times(cap, one_of(random_, {1.0, 2.0})));
  const Packets packets = paced(scenario::kLargestPacket, cap, all_.size());
  const Duration before =
      std::min(from_seconds(kScenePackets * packets.bytes / bytes_per_second(cap)), 2200ms + 0ns);
  stream.end = random_span(random_, 1ms, scenario_.duration - 4500ms);
  for (const Duration length : {before, Duration{2200ms}}) {
    stream.start = std::exchange(stream.end, stream.end + length);
    stream.load = near_cap();
    stream.servers = carriers();
    send(stream, packets);
  }
}

Address Stage::add_group(std::string name, Rate cap) {
  const Address address = Address::ipv4(0x6440'0001 + static_cast<std::uint32_t>(scenario_.groups.size()));
  const Mode mode = random_.chance(0.2) ? Mode::kLoose : Mode::kStrict;
  scenario_.groups.push_back({.name = std::move(name),
                              .limits = {.caps = {cap, cap}, .mode = mode},
                              .members = {Prefix::single(address)}});
  return address;
}

void Stage::send(const Stream& stream, const Packets& packets) {
  scenario_.rows.push_back({.start = stream.start,
                            .end = std::min(stream.end, scenario_.duration),
                            .source = stream.source,
                            .destination = stream.destination,
                            .rate = times(stream.cap, stream.load),
                            .bytes = packets.bytes,
                            .pacing = packets.pacing,
                            .burst = packets.train,
                            .servers = stream.servers});
}

void Stage::send_moving(Stream stream, const Packets& packets, std::uint32_t moves) {
  const Duration spell = scenario_.duration / (moves + 1);
  Servers base = random_.chance(0.5) ? all_ : carriers();
  double load = near_cap();
  for (std::uint32_t i = 0; i <= moves; ++i) {
    stream.end = i == moves ? scenario_.duration : (i + 1) * spell - random_span(random_, 1ms, 500ms);
    // This part of it leaves the servers that it was on.
    const double moved = i == 0 ? 0 : one_of(random_, {1.0, random_.between(0.2, 0.9)});
    Servers next = random_.chance(0.3) ? random_subset(random_, 1, all_.size()) : carriers();
    for (const auto& [part, servers] : {std::pair(1 - moved, base), std::pair(moved, next)}) {
      stream.load = load * part;
      stream.servers = servers;
      if (part > 0) send(stream, packets);
    }
    if (moved == 1) base = std::move(next);
    if (random_.chance(0.5)) load = near_cap();
    stream.start = stream.end;
  }
}

Rate Stage::affordable_cap(double load, std::uint16_t bytes) {
  const double most =
      kScenePackets * Row{.bytes = bytes}.mean_bytes() / load / to_seconds(scenario_.duration);
  return times(kSmallCap, random_.log_between(1, std::max(1.0, most / bytes_per_second(kSmallCap))));
}

Packets Stage::paced(std::uint16_t bytes, Rate cap, std::size_t streams) {
  const std::uint16_t largest = Row{.bytes = bytes}.largest_bytes();
  const Pacing pacing = one_of(random_, {Pacing::kEven, Pacing::kPoisson, Pacing::kBurst});
  if (largest * static_cast<double>(streams) > kLargestRound * bytes_per_second(cap))
    bytes = std::min<std::uint16_t>(bytes, 1500);
  if (pacing == Pacing::kBurst) return {bytes, pacing, any_count(1, longest_train(bytes, cap, streams))};
  return {bytes, largest > kLargestRandomLump * bytes_per_second(cap) ? Pacing::kEven : pacing};
}

std::uint32_t Stage::longest_train(std::uint16_t bytes, Rate cap, std::size_t streams) {
  const double share =
      std::clamp(kLargestRound / static_cast<double>(streams), kLargestRandomLump, kLargestTrain);
  const double packets = share * bytes_per_second(cap) / Row{.bytes = bytes}.largest_bytes();
  return static_cast<std::uint32_t>(std::clamp<double>(packets, 1, kLongestTrain));
}

}  // namespace

void add_scene(Random& random, Scene scene, scenario::Scenario& scenario) {
  Stage stage(random, scenario);
  stage.bystander();
  switch (scene) {
    case Scene::kMove:
      return stage.move();
    case Scene::kTrains:
      return stage.trains();
    case Scene::kCrowd:
      return stage.crowd();
    case Scene::kFanIn:
      return stage.fan_in();
    case Scene::kFanOut:
      return stage.fan_out();
    case Scene::kScan:
      return stage.scan();
    case Scene::kFlood:
      return stage.flood();
    case Scene::kFast:
      return stage.fast();
  }
}

}  // namespace tidegate::sim
