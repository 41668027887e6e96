#include "scenario/workload.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "scenario/random.h"

namespace tidegate::scenario {
namespace {

template <typename Value>
struct Weighted {
  Value value;
  double share;
};

constexpr std::array<Weighted<double>, 6> kCaps = {
    {{10e6, 0.55}, {20e6, 0.22}, {50e6, 0.13}, {100e6, 0.06}, {200e6, 0.03}, {400e6, 0.01}}};
constexpr std::array<Weighted<std::uint16_t>, 5> kLengths = {
    {{kImix, 0.16}, {576, 0.05}, {1250, 0.30}, {1500, 0.46}, {9000, 0.03}}};
constexpr std::array<Weighted<Pacing>, 3> kPacings = {
    {{Pacing::kPoisson, 0.58}, {Pacing::kEven, 0.28}, {Pacing::kBurst, 0.14}}};
constexpr std::array<std::uint32_t, 3> kBursts = {5, 10, 20};

// Active groups, by demand over cap. The shares are of all bytes offered; nearly idle groups get the rest.
struct LoadClass {
  double share;
  double lowest;
  double highest;
};
constexpr std::array<LoadClass, 3> kLoadClasses = {
    {{0.30, 1.05, 3.0}, {0.30, 0.52, 0.98}, {0.34, 0.01, 0.45}}};
constexpr double kIdleLoad = 0.01;
constexpr std::uint32_t kMostMembers = 10'000;

// Deals values out in proportion to what each is still owed, so that the shares of bytes hold for every seed
// although a few rows carry most of them.
template <typename Value, std::size_t kCount>
class Dealer {
 public:
  Dealer(const std::array<Weighted<Value>, kCount>& choices, double total) : owed_(choices) {
    for (auto& choice : owed_) choice.share *= total;
  }

  Value deal(Random& random, double weight) {
    double left = 0;
    for (const auto& choice : owed_) left += std::max(0.0, choice.share);
    double point = random.between(0, left);
    for (auto& choice : owed_) {
      point -= std::max(0.0, choice.share);
      if (point >= 0) continue;
      choice.share -= weight;
      return choice.value;
    }
    return owed_.front().value;
  }

 private:
  std::array<Weighted<Value>, kCount> owed_;
};

struct Flow {
  std::uint32_t group;
  Direction direction;
  double bits_per_second;
};

class Generator {
 public:
  explicit Generator(const WorkloadOptions& options)
      : options_(options),
        random_(options.seed, ~std::uint64_t{0}),
        lengths_(kLengths, active_bits()),
        pacings_(kPacings, active_bits()),
        scatter_mask_(std::bit_ceil(2 * (options.members + options.groups)) - 1),
        servers_(options.servers),
        scenario_{options.servers, options.allocators, options.duration, options.seed} {
    std::iota(servers_.begin(), servers_.end(), 0);
  }

  Scenario generate() && {
    add_groups();
    const std::vector<Flow> flows = choose_active_flows();
    double left = offered();
    for (const Flow& flow : flows) {
      add_active_rows(flow);
      left -= flow.bits_per_second;
    }
    add_idle_rows(left);
    std::ranges::stable_sort(scenario_.rows, {}, &Row::start);
    return std::move(scenario_);
  }

 private:
  [[nodiscard]] double offered() const { return static_cast<double>(options_.offered.bits_per_second); }
  [[nodiscard]] double scaled(double cap) const { return cap * options_.cap_scale; }
  [[nodiscard]] double active_bits() const {
    double share = 0;
    for (const LoadClass& load : kLoadClasses) share += load.share;
    return share * offered() * to_seconds(options_.duration);
  }

  std::vector<double> heavy_tailed_shares(std::size_t count) {
    std::vector<double> shares(count);
    for (double& share : shares) share = std::min(random_.pareto(1.2), 500.0);
    const double total = std::reduce(shares.begin(), shares.end());
    for (double& share : shares) share /= total;
    return shares;
  }

  void add_groups() {
    Dealer caps(kCaps, 1);
    const auto draw_cap = [&] { return Rate{static_cast<std::uint64_t>(scaled(caps.deal(random_, 0)))}; };
    double members_due = 0.5;
    for (const double share : heavy_tailed_shares(options_.groups)) {
      Group group{.name = fmt::format("g{:05}", scenario_.groups.size())};
      group.limits.caps[0] = draw_cap();
      group.limits.caps[1] = random_.chance(0.7) ? group.limits.caps[0] : draw_cap();
      group.limits.mode = random_.chance(0.7) ? Mode::kStrict : Mode::kLoose;
      members_due += share * static_cast<double>(options_.members);
      const auto count = static_cast<std::uint32_t>(std::clamp<double>(members_due, 1, kMostMembers));
      members_due -= count;
      group.members = new_members(count);
      scenario_.groups.push_back(std::move(group));
    }
  }

  std::vector<Prefix> new_members(std::uint32_t count) {
    constexpr std::uint64_t kDocumentationV6 = 0x2001'0db8ULL << 32U;
    const auto group = static_cast<std::uint32_t>(scenario_.groups.size());
    const bool has_ipv6 = random_.chance(0.1);
    std::vector<Prefix> members;
    if (has_ipv6) members.push_back({Address::ipv6(kDocumentationV6 + 1 + group, 0), 64});
    if (members.size() < count && ipv4_prefixes_ < 0x10000 && random_.chance(0.05)) {
      const auto length = static_cast<std::uint8_t>(24 + random_.below(5));
      members.push_back({Address::ipv4(10U << 24U | ipv4_prefixes_++ << 8U), length});
    }
    while (members.size() < count) {
      // An odd multiplier permutes the numbers below a power of two, so addresses are scattered and distinct.
      const auto host = static_cast<std::uint32_t>(++singles_ * 0x9e3779b1 & scatter_mask_);
      members.push_back(Prefix::single(has_ipv6 && random_.chance(0.5) ? Address::ipv6(kDocumentationV6, host)
                                                                       : Address::ipv4(0x6440'0000 + host)));
    }
    std::ranges::sort(members);
    return members;
  }

  std::vector<Flow> choose_active_flows() {
    std::vector<Flow> flows;
    double budget = 0;
    for (const LoadClass& load : kLoadClasses) {
      budget += load.share * offered();
      const std::size_t most = flows.size() + std::max(1U, options_.groups / 6);
      while (flows.size() < most && active_groups_ < options_.groups &&
             budget >= load.lowest * scaled(kCaps.front().value)) {
        const auto direction = static_cast<Direction>(random_.below(2));
        flows.push_back(choose_flow(load, direction, budget));
        budget -= flows.back().bits_per_second;
        if (budget >= load.lowest * scaled(kCaps.front().value) && random_.chance(0.2)) {
          flows.push_back(choose_flow(load, static_cast<Direction>(1 - static_cast<int>(direction)), budget));
          budget -= flows.back().bits_per_second;
        }
        ++active_groups_;
      }
    }
    return flows;
  }

  // Lowers the group's cap if its demand would pass the budget, or be an eighth of the region's traffic.
  Flow choose_flow(const LoadClass& load, Direction direction, double budget) {
    Rate& cap = scenario_.groups[active_groups_].limits.caps[static_cast<std::size_t>(direction)];
    const double factor = random_.log_between(load.lowest, load.highest);
    double fitting = scaled(kCaps.front().value);
    for (const auto& choice : kCaps) {
      const double size = scaled(choice.value);
      if (size <= static_cast<double>(cap.bits_per_second) &&
          size * factor <= std::min(budget, offered() / 8)) {
        fitting = size;
      }
    }
    cap.bits_per_second = static_cast<std::uint64_t>(fitting);
    return {active_groups_, direction, std::min(budget, fitting * factor)};
  }

  void add_active_rows(const Flow& flow) {
    // The first stay is cut short at random, so that groups are already moving when the run begins.
    Duration stay = std::chrono::milliseconds{1000 + random_.below(9000)};
    if (!options_.moving) stay = options_.duration;
    for (Duration start{}; start < options_.duration;) {
      const Duration end = std::min(start + stay, options_.duration);
      add_stay(flow, start, end);
      start = end;
      stay = std::chrono::milliseconds{2000 + random_.below(8001)};
    }
  }

  // Up to four tiers of servers, each with its own load on a server, packet length and pacing.
  void add_stay(const Flow& flow, Duration start, Duration end) {
    const std::uint32_t width =
        random_.chance(0.1) ? options_.servers
                            : static_cast<std::uint32_t>(random_.log_between(1, options_.servers + 1));
    const std::vector<std::uint16_t> servers = draw_servers(width);
    const std::uint32_t tier_count = std::min(width, 2 + random_.below(3));
    std::vector<Row> tiers(tier_count, new_row(flow, start, end));
    for (std::uint32_t i = 0; i < width; ++i) {
      tiers[i < tier_count ? i : random_.below(tier_count)].servers.push_back(servers[i]);
    }
    std::vector<double> weights;
    weights.reserve(tier_count);
    for (const Row& tier : tiers)
      weights.push_back(random_.log_between(1, 10) * static_cast<double>(tier.servers.size()));
    const double total = std::reduce(weights.begin(), weights.end());
    for (std::uint32_t i = 0; i < tier_count; ++i) {
      shape(tiers[i], flow.bits_per_second * weights[i] / total);
      scenario_.rows.push_back(std::move(tiers[i]));
    }
  }

  void shape(Row& row, double bits_per_second) {
    const double bits = bits_per_second * to_seconds(row.end - row.start);
    row.rate.bits_per_second = std::max<std::uint64_t>(1, static_cast<std::uint64_t>(bits_per_second));
    row.bytes = lengths_.deal(random_, bits);
    row.pacing = pacings_.deal(random_, bits);
    if (row.pacing == Pacing::kBurst) {
      row.burst = row.bytes == kLargestPacket ? kBursts.front() : kBursts.at(random_.below(kBursts.size()));
    }
    std::ranges::sort(row.servers);
  }

  void add_idle_rows(double bits_per_second) {
    std::uint32_t group = active_groups_;
    for (const double share : heavy_tailed_shares(options_.groups - active_groups_)) {
      const Flow flow{group++, static_cast<Direction>(random_.below(2)), bits_per_second * share};
      const Rate cap = scenario_.groups[flow.group].limits.cap(flow.direction);
      Row row = new_row(flow, {}, options_.duration);
      row.rate.bits_per_second = static_cast<std::uint64_t>(
          std::min(flow.bits_per_second, kIdleLoad * static_cast<double>(cap.bits_per_second)));
      row.pacing = Pacing::kPoisson;
      row.servers = draw_servers(std::min<std::uint32_t>(options_.servers, 1 + random_.below(2)));
      std::ranges::sort(row.servers);
      if (row.rate.bits_per_second > 0) scenario_.rows.push_back(std::move(row));
    }
  }

  Row new_row(const Flow& flow, Duration start, Duration end) {
    const std::vector<Prefix>& members = scenario_.groups[flow.group].members;
    const Prefix& member = members[random_.below(static_cast<std::uint32_t>(members.size()))];
    const Address inside =
        Address::of(member.base.family, member.base.value() | (random_.next() & member.host_mask()));
    const Address outside = outside_address(inside.family);
    const bool ingress = flow.direction == Direction::kIngress;
    return {.start = start,
            .end = end,
            .source = ingress ? outside : inside,
            .destination = ingress ? inside : outside};
  }

  std::vector<std::uint16_t> draw_servers(std::uint32_t count) {
    for (std::uint32_t i = 0; i < count; ++i)
      std::swap(servers_[i], servers_[i + random_.below(options_.servers - i)]);
    return {servers_.begin(), servers_.begin() + count};
  }

  WorkloadOptions options_;
  Random random_;
  Dealer<std::uint16_t, kLengths.size()> lengths_;
  Dealer<Pacing, kPacings.size()> pacings_;
  std::uint64_t scatter_mask_;
  std::uint64_t singles_ = 0;
  std::uint32_t ipv4_prefixes_ = 0;
  std::uint32_t active_groups_ = 0;
  std::vector<std::uint16_t> servers_;
  Scenario scenario_;
};

}  // namespace

Address outside_address(Family family) {
  return family == Family::kIpv4 ? Address::ipv4(0xc633'6407) : Address::ipv6(0x2001'0db8'ffff'ffff, 7);
}

Scenario generate_workload(const WorkloadOptions& options) { return Generator(options).generate(); }

}  // namespace tidegate::scenario
