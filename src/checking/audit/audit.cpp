#include "audit/audit.h"

#include <condition_variable>
#include <map>
#include <mutex>
#include <numeric>
#include <thread>

#include "audit/delay.h"
#include "audit/ideal.h"
#include "audit/summary.h"
#include "base/check.h"

namespace tidegate::audit {
namespace {

constexpr Duration kTimeToDrain = 1min;

// Whole numbers only, so that it does not matter which thread counts what.
struct Counts {
  Shortfall shortfall;
  DelayCounts delays;
};

struct TangleResult {
  std::vector<Findings> findings;
  std::vector<Watched> watched;
  std::vector<Trace> traces;
};

// The numbers of the packets that count, tangle by tangle.
template <typename Record>
class PacketIndex {
 public:
  PacketIndex(const std::vector<Tangle>& tangles, std::size_t rows, std::span<const Record> packets,
              Totals& totals)
      : packets_(packets), starts_(tangles.size() + 1) {
    check(packets.size() <= kNone, "packets are numbered in 32 bits");
    std::vector<std::uint32_t> tangle_of(rows);
    for (std::uint32_t t = 0; t < tangles.size(); ++t) {
      for (const std::uint32_t row : tangles[t].rows) tangle_of[row] = t;
    }
    for (const Record& packet : packets) {
      add_to(totals, PacketCount::of(packet));
      if (counts(packet)) ++starts_[tangle_of[packet.row] + 1];
    }
    std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
    numbers_.resize(starts_.back());
    std::vector<std::size_t> next = starts_;
    for (std::uint32_t i = 0; i < packets.size(); ++i) {
      if (counts(packets[i])) numbers_[next[tangle_of[packets[i].row]]++] = i;
    }
  }

  [[nodiscard]] std::size_t tangles() const { return starts_.size() - 1; }
  [[nodiscard]] std::size_t size() const { return numbers_.size(); }
  [[nodiscard]] std::size_t size(std::size_t tangle) const { return starts_[tangle + 1] - starts_[tangle]; }

  [[nodiscard]] std::vector<PacketCount> sorted_packets(std::size_t tangle) const {
    std::vector<PacketCount> result(size(tangle));
    for (std::size_t i = 0; i < result.size(); ++i)
      result[i] = PacketCount::of(packets_[numbers_[starts_[tangle] + i]]);
    if (!std::ranges::is_sorted(result, {}, &PacketCount::sent_us))
      std::ranges::stable_sort(result, {}, &PacketCount::sent_us);
    return result;
  }

 private:
  static bool counts(const Record& packet) {
    return packet.bytes > 0 && packet.received_us != PacketRecord::kLostByHarness;
  }

  static void add_to(Totals& totals, const PacketCount& packet) {
    if (packet.bytes == 0) return;
    totals.sent += packet.packets;
    totals.sent_bytes += packet.bytes;
    if (packet.received_us == PacketRecord::kLostByHarness) totals.lost_by_harness += packet.packets;
    if (!packet.received()) return;
    totals.received += packet.packets;
    totals.received_bytes += packet.bytes;
  }

  std::span<const Record> packets_;
  std::vector<std::size_t> starts_;
  std::vector<std::uint32_t> numbers_;
};

// Hands tangles to threads. Auditing a packet takes several times the memory of its record, so the tangles in
// hand hold only a small part of all packets, or else there is just one.
template <typename Record>
class Dispatcher {
 public:
  explicit Dispatcher(const PacketIndex<Record>& index) : index_(index) {}

  template <typename Audit>
  void work(Audit audit) {
    std::unique_lock lock(mutex_);
    while (true) {
      room_.wait(lock, [&] {
        return next_ == index_.tangles() || in_hand_ == 0 ||
               in_hand_ + index_.size(next_) <= index_.size() / kParts;
      });
      if (next_ == index_.tangles()) return;
      const std::size_t tangle = next_++;
      in_hand_ += index_.size(tangle);
      lock.unlock();
      audit(tangle);
      lock.lock();
      in_hand_ -= index_.size(tangle);
      room_.notify_all();
    }
  }

 private:
  static constexpr std::size_t kParts = 20;

  const PacketIndex<Record>& index_;
  std::mutex mutex_;
  std::condition_variable room_;
  std::size_t next_ = 0;
  std::size_t in_hand_ = 0;
};

std::vector<MoveTimes> time_moves(const std::vector<Recovery>& recoveries) {
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::vector<Duration>> times;
  for (const Recovery& recovery : recoveries) {
    const bool moved = recovery.servers_before != recovery.servers_after && recovery.servers_before > 0;
    const bool step = recovery.interrupted && recovery.took < kShortestWindow;
    if (moved && !step) times[{recovery.servers_before, recovery.servers_after}].push_back(recovery.took);
  }
  std::vector<MoveTimes> moves;
  moves.reserve(times.size());
  for (const auto& [servers, took] : times)
    moves.push_back({servers.first, servers.second, quantiles_of(took)});
  return moves;
}

Watched watch(const Run& run, const Account& account, const Findings& findings) {
  Watched result{run.contract.name_of(account.group), account.direction, findings.loss.loss};
  result.worst_window = std::max(findings.worst_strict.value, findings.worst_loose.value);
  if (findings.floor) {
    result.floor = findings.floor->value;
    result.floor_seconds = to_seconds(findings.floor_scored.length());
    result.floor_scored_until = std::prev(findings.floor_scored.end())->until;
  }
  result.longest_excess = from_seconds(findings.longest_excess.value);
  result.recoveries = findings.recoveries;
  result.moves = time_moves(findings.recoveries);
  const Span steady{account.samples.front().sent() + kTimeToFloor, account.samples.back().sent()};
  for (const Sample& sample : account.samples) {
    if (sample.packet.received() && !sample.uncertain && steady.contains(sample.received())) {
      result.mean_rate +=
          sample.packet.bytes / account.cap_at(sample.received()) / to_seconds(steady.length());
    }
  }
  result.delay = findings.delays[kAllPackets].delay;
  return result;
}

TangleResult audit_tangle(const Run& run, const Tangle& tangle, std::vector<PacketCount> packets, bool traces,
                          Counts& counts) {
  TangleResult result;
  check_removals(run, tangle.rows, packets, result.findings.emplace_back());
  const std::vector<Account> accounts = open_accounts(run, tangle, packets);
  check_moves(run, accounts, result.findings.back());
  count_delays(run, accounts, std::exchange(packets, {}), counts.delays);
  for (const Account& account : accounts) {
    if (account.samples.empty()) continue;
    Findings& findings = result.findings.emplace_back();
    check_windows(run, account, findings);
    check_unleased(run, account, findings);
    check_headless_floor(run, account, findings);
    check_room(run, account, findings);
    check_floor(run, account, findings);
    measure_recoveries(run, account, findings);
    measure_shortfall(run, account, findings, counts.shortfall);
    measure_loss_under_cap(run, accounts, account, findings);
    measure_unfairness(run, account, findings);
    measure_delays(run, accounts, account, findings);
    check_changes(run, account, findings);
    const bool watched = std::ranges::count(run.scenario.watched, run.contract.name_of(account.group)) > 0;
    if (watched) result.watched.push_back(watch(run, account, findings));
    if (traces && (watched || findings.loss.peak_load >= kBusyLoad || !findings.breaches.empty())) {
      result.traces.push_back(trace(run, account));
    }
  }
  return result;
}

Report summarize(const Run& run, std::vector<TangleResult> results, std::span<const Counts> counts) {
  Summary summary(run);
  for (const Counts& part : counts) {
    summary.add(part.shortfall);
    summary.add(part.delays);
  }
  check_reads(run, results.emplace_back().findings.emplace_back());
  for (TangleResult& result : results) {
    for (Findings& findings : result.findings) summary.add(std::move(findings));
  }
  Report report = std::move(summary).finish();
  for (TangleResult& result : results) {
    std::ranges::move(result.watched, std::back_inserter(report.watched));
    std::ranges::move(result.traces, std::back_inserter(report.traces));
  }
  std::ranges::stable_sort(report.traces, std::greater{}, [](const Trace& trace) {
    return std::accumulate(trace.offered.begin(), trace.offered.end(), 0.0);
  });
  return report;
}

template <typename Record>
Report audit_records(const scenario::Scenario& scenario, const History& history,
                     std::span<const Record> packets, const AuditOptions& options) {
  check(scenario.duration + kTimeToDrain < micros(PacketRecord::kLostByHarness),
        "a run's times fit its records");
  const Fleet fleet = replay_fleet(scenario, history);
  const Contract contract(scenario, history, fleet);
  const Run run{scenario, history, fleet, contract};
  const std::vector<Tangle> tangles = find_tangles(run);
  Totals totals;
  const PacketIndex index(tangles, scenario.rows.size(), packets, totals);

  std::vector<TangleResult> results(tangles.size());
  std::vector<Counts> counts(std::max(1U, options.threads));
  Dispatcher dispatcher(index);
  const auto work = [&](Counts& own) {
    dispatcher.work([&](std::size_t t) {
      results[t] = audit_tangle(run, tangles[t], index.sorted_packets(t), options.traces, own);
    });
  };
  {
    std::vector<std::jthread> threads;
    for (std::size_t i = 1; i < counts.size(); ++i) threads.emplace_back(work, std::ref(counts[i]));
    work(counts.front());
  }
  Report report = summarize(run, std::move(results), counts);
  report.totals = totals;
  return report;
}

}  // namespace

Report audit(const scenario::Scenario& scenario, const History& history,
             std::span<const PacketRecord> packets, const AuditOptions& options) {
  return audit_records(scenario, history, packets, options);
}

Report audit_counts(const scenario::Scenario& scenario, const History& history,
                    std::span<const PacketCount> counts, const AuditOptions& options) {
  return audit_records(scenario, history, counts, options);
}

}  // namespace tidegate::audit
