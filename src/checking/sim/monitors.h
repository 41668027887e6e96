#pragma once

#include <functional>
#include <memory>
#include <string>

#include "sim/allocator_process.h"
#include "sim/companion.h"
#include "sim/server_process.h"
#include "telemetry/hub.h"

// The shipped recorders and hubs, beside the simulated nodes, with their databases in memory.
namespace tidegate::sim {

[[nodiscard]] std::unique_ptr<Companion> monitor_for(World& world, ServerProcess& server);
[[nodiscard]] std::unique_ptr<Companion> monitor_for(World& world, AllocatorProcess& allocator);

// Asks a running allocator for one group's whole bill, as its API does.
void ask_for_bill(AllocatorProcess& allocator, const std::string& group,
                  const telemetry::Hub::Done<telemetry::UsagePage>& done);

}  // namespace tidegate::sim
