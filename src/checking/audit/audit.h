#pragma once

#include <span>

#include "audit/records.h"
#include "audit/report.h"
#include "scenario/scenario.h"

namespace tidegate::audit {

struct AuditOptions {
  unsigned threads = 1;  // The report does not depend on it.
  // Traces each busy group, for plots. Off, as no verdict needs it. Turn it on for a report that someone will
  // read. Its cost was not measured, and no journal entry covers it.
  bool traces = false;
};

// Computes every figure and checks every promise. Does no IO. Packets may come in any order, though those
// sorted by sending time are quickest. Every index in the records must be valid for the scenario.
[[nodiscard]] Report audit(const scenario::Scenario& scenario, const History& history,
                           std::span<const PacketRecord> packets, const AuditOptions& options = {});

// The same, for packets that were only counted.
[[nodiscard]] Report audit_counts(const scenario::Scenario& scenario, const History& history,
                                  std::span<const PacketCount> counts, const AuditOptions& options = {});

}  // namespace tidegate::audit
