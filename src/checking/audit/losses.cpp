// Drops that shortfall does not show: those of a cap with room to spare, and those that fall on some servers
// more than on others.

#include <cmath>
#include <map>

#include "audit/checks.h"

namespace tidegate::audit {
namespace {

constexpr std::size_t kFairSeconds = 5;
constexpr double kFairPackets = 1000;
constexpr double kBusyAddressShare = 0.9;  // Of a cap's bytes.

void add(Loss& loss, const Sample& sample) {
  loss.ideal_bytes += sample.packet.bytes;
  if (!sample.packet.received()) loss.short_bytes += sample.packet.bytes;
}

bool meets_a_fuller_cap(const Run& run, std::span<const Account> tangle, const Account& account) {
  for (const std::uint32_t row : account.rows) {
    for (const Direction direction : kDirections) {
      for (const Tenure& tenure : run.contract.tenures(row, direction)) {
        if (direction == account.direction && !tenure.pays(account.group)) continue;
        for (const std::uint32_t holder : tenure.holders()) {
          if (!account_of(tangle, holder, direction).under_90) return true;
        }
      }
    }
  }
  return false;
}

const Address& member_of(const Run& run, const Account& account, const Sample& sample) {
  const scenario::Row& row = run.scenario.rows[sample.packet.row];
  return account.direction == Direction::kIngress ? row.destination : row.source;
}

std::optional<Address> only_busy_address(const Run& run, const Account& account,
                                         std::span<const Sample> samples) {
  std::map<Address, double> bytes;
  double total = 0;
  for (const Sample& sample : samples) {
    bytes[member_of(run, account, sample)] += sample.packet.bytes;
    total += sample.packet.bytes;
  }
  for (const auto& [address, own] : bytes) {
    if (own >= kBusyAddressShare * total) return address;
  }
  return std::nullopt;
}

// What one server was offered.
struct Load {
  Loss loss;
  double packets = 0;
};

void compare_servers(std::span<const std::vector<Load>> seconds, const Place& place,
                     std::optional<Unfairness>& worst) {
  std::vector<Load> loads(seconds.front().size());
  Loss all;
  for (const std::vector<Load>& second : seconds) {
    for (std::size_t server = 0; server < loads.size(); ++server) {
      loads[server].loss += second[server].loss;
      loads[server].packets += second[server].packets;
      all += second[server].loss;
    }
  }
  for (std::size_t server = 0; server < loads.size(); ++server) {
    if (loads[server].packets < kFairPackets) continue;
    const Unfairness found{place, static_cast<std::uint16_t>(server), loads[server].loss.shortfall(),
                           all.shortfall()};
    if (!worst || found.gap() > worst->gap()) worst = found;
  }
}

}  // namespace

void measure_loss_under_cap(const Run& run, std::span<const Account> tangle, const Account& account,
                            Findings& findings) {
  if (!account.under_90 || meets_a_fuller_cap(run, tangle, account)) return;
  GroupDrops& group = findings.under_cap;
  group.place = account.place(run, {});
  for (const Sample& sample : account.samples) {
    if (!sample.reachable || sample.uncertain) continue;
    if (group.loss.short_bytes == 0) group.place.at = sample.sent();
    add(group.loss, sample);
  }
}

void measure_unfairness(const Run& run, const Account& account, Findings& findings) {
  for (const Segment& segment : account.segments) {
    const std::int64_t whole_seconds = (segment.span.until - segment.settled) / 1s;
    if (std::cmp_less(whole_seconds, kFairSeconds) || !account.full.contains(segment.settled)) continue;
    const auto samples = account.sent_in({segment.settled, segment.settled + whole_seconds * 1s});
    const std::optional<Address> busy = only_busy_address(run, account, samples);
    if (!busy) continue;
    std::vector seconds(whole_seconds, std::vector<Load>(run.scenario.servers));
    for (const Sample& sample : samples) {
      if (!sample.prompt || sample.uncertain || member_of(run, account, sample) != *busy) continue;
      Load& load = seconds[(sample.sent() - segment.settled) / 1s][sample.packet.server];
      add(load.loss, sample);
      load.packets += sample.packet.packets;
    }
    for (std::size_t first = 0; first + kFairSeconds <= seconds.size(); ++first) {
      compare_servers(std::span(seconds).subspan(first, kFairSeconds),
                      account.place(run, segment.settled + std::chrono::seconds{first}), findings.unfairness);
    }
  }
}

}  // namespace tidegate::audit
