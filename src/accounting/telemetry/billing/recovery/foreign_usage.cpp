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

auto id_of(std::uint32_t server, const auto& records) {
  return std::tuple(server, records.region(), records.from(), records.until());
}

wire::GoneRecords gone_records(NodeId server, const wire::ForeignUsage::Records& records, bool discarded) {
  wire::GoneRecords gone;
  gone.set_server(server.index);
  gone.set_region(records.region());
  gone.set_from(records.from());
  gone.set_until(records.until());
  gone.set_discarded(discarded);
  return gone;
}

}  // namespace

ForeignUsage::ForeignUsage(Database& database, UsageBook& book, Gatherer& gatherer)
    : database_(database), book_(book), gatherer_(gatherer) {
  database_.define(R"(
    CREATE TABLE IF NOT EXISTS foreign_usage (server INTEGER PRIMARY KEY, summary BLOB);
    CREATE TABLE IF NOT EXISTS gone_records (id INTEGER PRIMARY KEY, records BLOB);
  )");
  for (Rows rows = database_.query("SELECT records FROM gone_records ORDER BY id"); rows.next();) {
    if (const auto gone = unseal<wire::GoneRecords>(rows.bytes(0)))
      gone_[id_of(gone->server(), *gone)] = *gone;
  }
  // A damaged row is replaced by the server's next answer.
  for (Rows rows = database_.query("SELECT server, summary FROM foreign_usage"); rows.next();)
    summaries_[server_id(rows.integer(0))] =
        unseal<wire::ForeignUsage>(rows.bytes(1)).value_or(wire::ForeignUsage{});
  tell_book();
}

void ForeignUsage::note(NodeId server, const wire::ForeignUsage& summary) {
  wire::ForeignUsage& known = summaries_[server];
  wire::ForeignUsage kept = without_discarded(summary);
  const std::string serialized = kept.SerializeAsString();
  if (serialized == known.SerializeAsString()) return;
  const bool has_adopted = summary.adopted_at() != 0 && summary.adopted_at() != known.adopted_at();
  for (const wire::ForeignUsage::Records& records : known.kept_aside()) {
    if (mentions(kept, records.region())) continue;
    const bool discarded = mentions(summary, records.region());
    // A disk that is lost may have had a discard, which only another replica can tell of.
    if (discarded || !has_adopted) {
      note_gone(gone_records(server, records, discarded));
    } else {
      book_.expect_statements_from(server.index, records.from());
    }
  }
  // In this order, a crash in between only makes it rewind once more.
  if (has_adopted) book_.rewind(server.index);
  database_.run("INSERT OR REPLACE INTO foreign_usage VALUES (?, ?)", server.index, Blob{seal(serialized)});
  known = std::move(kept);
  tell_book();
}

void ForeignUsage::note_gone(const wire::GoneRecords& gone) {
  if (gone.server() >= kMaxNodeIndex || gone.from() <= 0) return;
  const auto known = gone_.find(id_of(gone.server(), gone));
  if (known != gone_.end() && (known->second.discarded() || !gone.discarded())) return;
  database_.run("INSERT INTO gone_records (records) VALUES (?)", Blob{seal(gone.SerializeAsString())});
  gone_[id_of(gone.server(), gone)] = gone;
  tell_book();
}

void ForeignUsage::add_to(wire::Answer::Inventory& inventory) const {
  for (const auto& [id, gone] : gone_) *inventory.add_gone_records() = gone;
}

void ForeignUsage::learn(const wire::Answer::Inventory& inventory) {
  for (const wire::GoneRecords& gone : inventory.gone_records()) note_gone(gone);
}

std::multimap<std::uint16_t, Span> ForeignUsage::lost() const {
  std::multimap<std::uint16_t, Span> spans;
  for (const auto& [id, gone] : gone_) {
    if (!gone.discarded()) spans.emplace(gone.server(), Span{gone.from(), gone.until()});
  }
  return spans;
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

void ForeignUsage::tell_book() {
  std::map<std::uint16_t, Span> spans;
  for (const auto& [server, summary] : summaries_) {
    for (const wire::ForeignUsage::Records& records : summary.kept_aside()) {
      const auto gone = gone_.find(id_of(server.index, records));
      if (gone != gone_.end() && gone->second.discarded()) continue;
      Span& span = spans.try_emplace(server.index, Span{records.from(), records.until()}).first->second;
      span = {std::min(span.from, records.from()), std::max(span.until, records.until())};
    }
  }
  book_.set_undecided(std::move(spans));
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
