#include "telemetry/billing/recovery/foreign_usage.h"

#include <algorithm>

#include "telemetry/storage/seal.h"

namespace tidegate::telemetry {
namespace {

std::vector<KeptAside::Share> shares_in(const wire::Tallies& largest, UsageBook& book) {
  Tallies tallies;
  add_to(tallies, largest);
  std::vector<KeptAside::Share> shares;
  for (const auto& [key, bytes] : tallies) {
    const Serial serial = serial_of(key);
    shares.push_back(
        {{serial, book.name_of(serial).value_or(stand_in_for(serial))}, direction_in(key), bytes});
  }
  std::ranges::stable_sort(shares, std::greater(), &KeptAside::Share::bytes);
  return shares;
}

// The entries of `region` in `before` that `after` lacks.
std::vector<KeptAside> gone_from(std::vector<KeptAside> before, const std::vector<KeptAside>& after,
                                 consensus::RegionId region) {
  std::erase_if(before, [&](const KeptAside& entry) {
    return entry.region != region || std::ranges::any_of(after, [&](const KeptAside& left) {
             return left.server == entry.server && left.region == region;
           });
  });
  return before;
}

bool is_discarded(const wire::ForeignUsage::Records& records) { return records.until() == 0; }

wire::ForeignUsage without_discarded(wire::ForeignUsage summary) {
  auto& all = *summary.mutable_kept_aside();
  all.erase(std::ranges::remove_if(all, is_discarded).begin(), all.end());
  return summary;
}

bool mentions(const wire::ForeignUsage& summary, consensus::RegionId region) {
  return std::ranges::count(summary.kept_aside(), region, &wire::ForeignUsage::Records::region) > 0;
}

}  // namespace

ForeignUsage::ForeignUsage(Database& database, UsageBook& book, Gatherer& gatherer)
    : database_(database), book_(book), gatherer_(gatherer) {
  database_.define("CREATE TABLE IF NOT EXISTS foreign_usage (server INTEGER PRIMARY KEY, summary BLOB)");
  // A damaged row is replaced by the server's next answer.
  for (Rows rows = database_.query("SELECT server, summary FROM foreign_usage"); rows.next();)
    summaries_[server_id(rows.integer(0))] =
        unseal<wire::ForeignUsage>(rows.bytes(1)).value_or(wire::ForeignUsage{});
}

void ForeignUsage::note(NodeId server, const wire::ForeignUsage& summary) {
  wire::ForeignUsage& known = summaries_[server];
  wire::ForeignUsage kept = without_discarded(summary);
  const std::string serialized = kept.SerializeAsString();
  if (serialized == known.SerializeAsString()) return;
  // Records that are gone, and were not discarded, have been adopted or were lost with the server's disk.
  for (const wire::ForeignUsage::Records& records : known.kept_aside()) {
    if (!mentions(summary, records.region())) book_.expect_statements_from(server.index, records.from());
  }
  // In this order, a crash in between only makes it rewind once more.
  if (summary.adopted_at() != 0 && summary.adopted_at() != known.adopted_at()) book_.rewind(server.index);
  database_.run("INSERT OR REPLACE INTO foreign_usage VALUES (?, ?)", server.index, Blob{seal(serialized)});
  known = std::move(kept);
}

ForeignUsage::Holders ForeignUsage::holders(const std::vector<NodeId>& servers) const {
  Holders holders;
  for (const NodeId server : servers) {
    if (!summaries_.contains(server)) continue;
    for (const wire::ForeignUsage::Records& records : summaries_.at(server).kept_aside())
      holders[records.region()].push_back(server);
  }
  return holders;
}

std::vector<KeptAside> ForeignUsage::kept_aside(const std::vector<NodeId>& servers) {
  std::vector<KeptAside> entries;
  for (const NodeId server : servers) {
    for (const wire::ForeignUsage::Records& records : summaries_[server].kept_aside()) {
      entries.push_back({server,
                         records.region(),
                         {records.from(), records.until()},
                         records.bytes(),
                         shares_in(records.largest(), book_)});
    }
  }
  return entries;
}

std::map<std::uint16_t, Span> ForeignUsage::undecided() const {
  std::map<std::uint16_t, Span> spans;
  for (const auto& [server, summary] : summaries_) {
    for (const wire::ForeignUsage::Records& records : summary.kept_aside()) {
      Span& span = spans.try_emplace(server.index, Span{records.from(), records.until()}).first->second;
      span = {std::min(span.from, records.from()), std::max(span.until, records.until())};
    }
  }
  return spans;
}

// A decision that names no region changes nothing.
void ForeignUsage::list(Instant now, const std::vector<NodeId>& servers, Done done) {
  ask(now, servers, {}, std::move(done));
}

void ForeignUsage::decide(Instant now, const std::vector<NodeId>& servers,
                          const wire::Question::Decision& decision, Done done) {
  list(now, servers, [=, this, done = std::move(done)](Instant listed_at, const ForeignUsageReport& before) {
    ask(listed_at, servers, decision, [=](Instant decided_at, ForeignUsageReport after) {
      after.decided = gone_from(before.kept_aside, after.kept_aside, decision.region());
      done(decided_at, std::move(after));
    });
  });
}

void ForeignUsage::ask(Instant now, const std::vector<NodeId>& servers,
                       const wire::Question::Decision& decision, Done done) {
  Inquiry inquiry;
  for (const NodeId server : servers) *inquiry.questions[server].mutable_decision() = decision;
  gatherer_.ask(now, std::move(inquiry),
                [this, servers, done = std::move(done)](Instant at, const Answers& answers) {
                  ForeignUsageReport report;
                  for (const NodeId server : servers) {
                    if (answers.contains(server) && answers.at(server).answer.has_foreign_usage()) {
                      note(server, answers.at(server).answer.foreign_usage());
                    } else {
                      report.silent.push_back(server);
                    }
                  }
                  report.kept_aside = kept_aside(servers);
                  done(at, std::move(report));
                });
}

}  // namespace tidegate::telemetry
