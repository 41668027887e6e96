#include "monitor/book_backups.h"

#include <future>
#include <memory>
#include <thread>

#include "base/status.h"
#include "net/clock.h"

namespace tidegate::monitor {
namespace {

using telemetry::Hub;
using telemetry::RegionIdentity;

constexpr Duration kGlance = 50ms;
constexpr Duration kLongestWaitForBook = 3s;     // A new region's books take a moment.
constexpr Duration kLongestStep = 60s;           // Unless the disk is stuck.
constexpr Duration kLongestWaitForServers = 2s;  // Since the last that handed its seconds in.

}  // namespace

// `work` may run after this has returned, so it must own what it uses.
template <typename Result>
absl::StatusOr<Result> BookBackups::await(const IsWanted& is_wanted, const auto& work) {
  for (const Instant began = local_now(); is_wanted(); std::this_thread::sleep_for(kGlance)) {
    const auto promise = std::make_shared<std::promise<absl::StatusOr<Result>>>();
    auto future = promise->get_future();
    post_([promise, work](Instant now, Hub* hub, RegionIdentity region) {
      const absl::Status fit = hub != nullptr ? hub->check_fit_for_backups()
                                              : absl::UnavailableError("this replica's usage is not open");
      promise->set_value(fit.ok() ? work(now, *hub, region) : fit);
    });
    while (future.wait_for(kGlance) != std::future_status::ready) {
      if (!is_wanted() || local_now() > began + kLongestStep)
        return absl::UnavailableError("this replica is stopping, or its usage is stuck");
    }
    absl::StatusOr<Result> result = future.get();
    if (!absl::IsUnavailable(result.status()) || local_now() > began + kLongestWaitForBook) return result;
  }
  return absl::UnavailableError("this replica is stopping");
}

absl::Status BookBackups::collect(const IsWanted& is_wanted) {
  const auto read_clock = [](Instant now, Hub& hub, RegionIdentity) -> absl::StatusOr<telemetry::Second> {
    return hub.clock().second_at(now);
  };
  TIDEGATE_ASSIGN(const telemetry::Second until, await<telemetry::Second>(is_wanted, read_clock));
  const auto ask = [until](Instant now, Hub& hub, RegionIdentity) {
    return hub.collect_for_backup(now, until);
  };
  std::size_t fewest = SIZE_MAX;
  for (Instant deadline = kNever; local_now() < deadline; std::this_thread::sleep_for(kGlance)) {
    TIDEGATE_ASSIGN(const std::size_t awaited, await<std::size_t>(is_wanted, ask));
    if (awaited == 0) break;
    if (awaited < fewest) deadline = local_now() + kLongestWaitForServers;
    fewest = std::min(fewest, awaited);
  }
  return absl::OkStatus();
}

absl::StatusOr<wire::UsagePart> BookBackups::read(const std::string& cursor, const IsWanted& is_wanted) {
  TIDEGATE_ASSIGN(telemetry::PartReader fresh, telemetry::PartReader::after(cursor));
  const auto reader = std::make_shared<telemetry::PartReader>(std::move(fresh));
  if (cursor.empty()) TIDEGATE_TRY(collect(is_wanted));
  const auto step = [reader](Instant now, Hub& hub, RegionIdentity region) {
    return hub.back_up(now, region, *reader);
  };
  for (;;) {
    TIDEGATE_ASSIGN(const bool is_complete, await<bool>(is_wanted, step));
    if (is_complete) return std::move(reader->part());
  }
}

absl::StatusOr<wire::UsageRestored> BookBackups::restore(wire::UsagePart part, const IsWanted& is_wanted) {
  TIDEGATE_ASSIGN(telemetry::PartWriter fresh, telemetry::PartWriter::of(std::move(part)));
  const auto writer = std::make_shared<telemetry::PartWriter>(std::move(fresh));
  const auto step = [writer](Instant now, Hub& hub, RegionIdentity region) {
    return hub.restore(now, region, *writer);
  };
  for (;;) {
    TIDEGATE_ASSIGN(const bool is_complete, await<bool>(is_wanted, step));
    if (is_complete) return writer->result();
  }
}

}  // namespace tidegate::monitor
