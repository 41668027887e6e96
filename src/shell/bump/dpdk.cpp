#include "bump/dpdk.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <rte_eal.h>
#include <rte_errno.h>
#include <rte_lcore.h>
#include <rte_log.h>
#include <rte_mbuf.h>
#include <rte_pci.h>
#include <sched.h>
#include <spdlog/spdlog.h>

#include <array>
#include <atomic>
#include <cstdio>
#include <fstream>
#include <vector>

namespace tidegate::bump {
namespace {

constexpr std::size_t kMebibyte = 1 << 20;

// With its headers. None may span two pages, so each takes a whole small one.
constexpr std::size_t kBytesPerBuffer = 2600;
constexpr std::size_t kSmallPage = 4096;
constexpr std::size_t kOtherBytes = 64 * kMebibyte;  // Rings, and the drivers' own.

constinit std::atomic<bool> is_started = false;

std::size_t free_huge_bytes() {
  std::size_t bytes = 0;
  for (const std::size_t kibibytes : {2048, 1024 * 1024}) {
    std::size_t pages = 0;
    std::ifstream(fmt::format("/sys/kernel/mm/hugepages/hugepages-{}kB/free_hugepages", kibibytes)) >> pages;
    bytes += pages * kibibytes * 1024;
  }
  return bytes;
}

std::vector<unsigned> own_cores() {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  std::vector<unsigned> cores;
  for (unsigned core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  return cores;
}

// A log that blocks must not stall a port's thread.
void log_through_queue() {
  const auto write = [](void* /*cookie*/, const char* text, std::size_t size) {
    spdlog::warn("DPDK: {}", std::string(absl::StripAsciiWhitespace({text, size})));
    return static_cast<ssize_t>(size);
  };
  rte_openlog_stream(fopencookie(nullptr, "w", {.write = write}));
}

}  // namespace

std::optional<std::string> pci_address_of(const std::string& port) {
  rte_pci_addr address{};
  if (rte_pci_addr_parse(port.substr(0, port.find(',')).c_str(), &address) != 0) return std::nullopt;
  std::array<char, PCI_PRI_STR_SIZE> name{};
  rte_pci_device_name(&address, name.data(), name.size());
  return name.data();
}

absl::Status start_dpdk(std::span<const std::string> ports, std::size_t buffers) {
  std::vector<std::string> words = {"tidegate", "--no-telemetry", "--log-level=warning", "--lcores",
                                    fmt::format("0@({})", absl::StrJoin(own_cores(), ","))};
  bool has_cards = false;
  for (const std::string& port : ports) {
    if (!pci_address_of(port)) continue;
    has_cards = true;
    words.insert(words.end(), {"--allow", port});
  }
  if (!has_cards) words.insert(words.end(), {"--no-pci", "--iova-mode=va"});

  const std::size_t needed = buffers * kBytesPerBuffer + kOtherBytes;
  if (const std::size_t free = free_huge_bytes(); free >= needed) {
    words.insert(words.end(), {"--in-memory", "--single-file-segments"});
  } else if (has_cards) {
    return absl::FailedPreconditionError(
        fmt::format("cards need {} MiB of huge pages, and {} are free: raise vm.nr_hugepages by {}",
                    needed / kMebibyte + 1, free / kMebibyte, (needed - free) / (2 * kMebibyte) + 1));
  } else {
    const std::size_t mebibytes = (buffers * kSmallPage + kOtherBytes) / kMebibyte;
    words.insert(words.end(), {"--no-huge", "--no-shconf", "-m", std::to_string(mebibytes)});
  }

  log_through_queue();
  std::vector<char*> arguments;
  arguments.reserve(words.size());
  for (std::string& word : words) arguments.push_back(word.data());
  if (rte_eal_init(static_cast<int>(arguments.size()), arguments.data()) < 0)
    return dpdk_status(-rte_errno, "cannot start DPDK");
  is_started = true;
  return absl::OkStatus();
}

void register_thread() {
  if (is_started) rte_thread_register();
}

absl::StatusOr<rte_mempool*> make_buffers(const std::string& name, std::size_t count, int socket) {
  rte_mempool* const pool = rte_pktmbuf_pool_create(name.c_str(), count, RTE_MEMPOOL_CACHE_MAX_SIZE / 2, 0,
                                                    RTE_MBUF_DEFAULT_BUF_SIZE, socket);
  if (pool == nullptr) return dpdk_status(-rte_errno, "cannot allocate the packets' buffers");
  return pool;
}

absl::Status dpdk_status(int error, std::string_view what) {
  if (error >= 0) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format("{}: {}", what, rte_strerror(-error)));
}

}  // namespace tidegate::bump
