#pragma once

#include <optional>
#include <span>

#include "audit/records.h"
#include "scenario/scenario.h"

// Between machines, packets that left their servers more than a second apart may reach the sink within a
// second. Probes, which are in no group and so are never held, measure by how much.
namespace tidegate::lab {

// Adds a last row, of probes through every server for the whole run.
void add_probes(scenario::Scenario& scenario);

// How much longer than the quickest probe 99.9% of them took at most, through servers that were reachable.
// That covers the way to the server and the server too, so the way on to the sink varies by less. None
// without probes.
[[nodiscard]] std::optional<Duration> measure_path_jitter(const scenario::Scenario& scenario,
                                                          const audit::History& history,
                                                          std::span<const audit::PacketRecord> packets);

}  // namespace tidegate::lab
