#pragma once

#include <rte_mempool.h>

#include <cstddef>
#include <optional>
#include <span>
#include <string>

#include "absl/status/statusor.h"

// What a process needs before it can open ports.
namespace tidegate::bump {

// The full form of a port's PCI address, or nothing if it is a virtual device.
[[nodiscard]] std::optional<std::string> pci_address_of(const std::string& port);

// Once in a process, with memory for that many buffers. Cards need huge pages, and virtual devices use them
// if enough are free.
[[nodiscard]] absl::Status start_dpdk(std::span<const std::string> ports, std::size_t buffers);

// Gives the calling thread a cache of buffers, if DPDK has been started.
void register_thread();

// Each buffer holds a frame of 2 kB, or a part of a longer one.
[[nodiscard]] absl::StatusOr<rte_mempool*> make_buffers(const std::string& name, std::size_t count,
                                                        int socket);

// `error` is a negative errno, as DPDK returns them.
[[nodiscard]] absl::Status dpdk_status(int error, std::string_view what);

}  // namespace tidegate::bump
