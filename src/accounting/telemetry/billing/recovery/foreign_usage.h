#pragma once

#include <functional>
#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "consensus/old_disks/history.h"
#include "telemetry/billing/usage_book.h"
#include "telemetry/gatherer.h"

namespace tidegate::telemetry {

// The statements of one other region that one server keeps aside.
struct KeptAside {
  NodeId server;
  consensus::RegionId region = consensus::kUnknownRegion;
  Span span;
  std::uint64_t bytes = 0;

  struct Share {
    NamedGroup group;  // The one that would be billed here.
    Direction direction = Direction::kIngress;
    std::uint64_t bytes = 0;
  };
  std::vector<Share> largest;
};

struct ForeignUsageReport {
  std::vector<KeptAside> decided;  // Adopted or discarded by this call.
  std::vector<KeptAside> kept_aside;
  std::vector<NodeId> silent;  // Servers that did not answer. What they last said is listed.
};

// What a replica knows of the statements that servers keep aside, and how it passes on the operator's
// decision. The decision is stored by each server, with its statements, and every replica learns of it from
// there. Throws StorageError.
class ForeignUsage {
 public:
  using Holders = std::map<consensus::RegionId, std::vector<NodeId>>;
  using Done = std::function<void(Instant now, ForeignUsageReport report)>;

  ForeignUsage(Database& database, UsageBook& book, Gatherer& gatherer);

  // Call it before booking the statements that came with the summary. After an adoption, it makes the book
  // ask for all of the server's statements again.
  void note(NodeId server, const wire::ForeignUsage& summary);

  // Which of these servers keep each region's usage aside, as they last said.
  [[nodiscard]] Holders holders(const std::vector<NodeId>& servers) const;

  // By server: the time of records that were kept aside, and went with its disk. Bills show it as a gap.
  [[nodiscard]] std::multimap<std::uint16_t, Span> lost() const;

  // Replicas tell each other what became of records, as one may have missed a discard.
  void add_to(wire::Answer::Inventory& inventory) const;
  void learn(const wire::Answer::Inventory& inventory);

  // These ask the servers, and call `done` within two seconds.
  void list(Instant now, const std::vector<NodeId>& servers, Done done);
  void decide(Instant now, const std::vector<NodeId>& servers, const wire::Question::Decision& decision,
              Done done);

 private:
  using RecordsId = std::tuple<std::uint32_t, consensus::RegionId, Second, Second>;  // With server and span.

  void tell_book();
  void note_gone(const wire::GoneRecords& gone);
  [[nodiscard]] std::vector<KeptAside> kept_aside(const std::vector<NodeId>& servers);
  void ask(Instant now, const std::vector<NodeId>& servers, const wire::Question::Decision& decision,
           Done done);

  Database& database_;
  UsageBook& book_;
  Gatherer& gatherer_;
  std::map<NodeId, wire::ForeignUsage> summaries_;  // As stored.
  std::map<RecordsId, wire::GoneRecords> gone_;     // Likewise.
};

}  // namespace tidegate::telemetry
