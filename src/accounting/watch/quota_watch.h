#pragma once

#include <functional>
#include <memory>

#include "watch/look.h"
#include "watch/observer.h"
#include "watch/quota_counts.h"
#include "wire/image.pb.h"

namespace tidegate::monitor {

// One group's month so far.
struct QuotaReport {
  GroupPtr group;
  telemetry::Span month;
  std::array<std::uint64_t, 2> bytes{};  // Its own.
  std::uint64_t extra = 0;
  QuotaUse use;  // With its pool.
};

// Every replica counts the quotas from its own book, so that any can take over at once. A majority of them
// also ask the servers for the last seconds of the quotas that are nearly used up, and submit the counts that
// decide something. It touches no socket and reads no clock, and sends nothing while no group has a quota.
class QuotaWatch {
 public:
  explicit QuotaWatch(Observer::Submit submit) : submit_(std::move(submit)) {}

  void note_new_hub() { *this = QuotaWatch(std::move(submit_)); }
  void watch(const Look& seen, telemetry::Hub& hub);  // With each look, and its view.
  [[nodiscard]] bool is_behind() const { return is_behind_; }

  // These two count up to the last whole second.
  void report(Instant now, telemetry::Serial serial, telemetry::Hub& hub,
              telemetry::Hub::Done<QuotaReport> done);
  void count_all(Instant now, telemetry::Hub& hub, std::function<void(wire::BackupCounts)> done);

 private:
  void judge(std::span<const telemetry::Serial> sharers);
  void poll(Instant now, telemetry::Hub& hub);
  void submit_due(Instant now, telemetry::Hub& hub);

  Observer::Submit submit_;
  QuotaCounts counts_;
  ConfigVersion version_ = 0;  // Of their groups.
  QuotaCounts::Serials near_;  // They could reach a mark before the book shows it.
  absl::btree_map<telemetry::Serial, wire::QuotaMonth> due_;
  Instant due_since_ = kNever;
  std::vector<telemetry::Serial> submitted_;
  std::shared_ptr<bool> is_submitting_ = std::make_shared<bool>(false);
  telemetry::Second polled_for_ = 0;
  bool is_polling_ = false;
  bool is_behind_ = false;
};

}  // namespace tidegate::monitor
