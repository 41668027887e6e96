#pragma once

#include <optional>

#include "config/import/stage_watch.h"
#include "config/state/change_planner.h"
#include "consensus/old_disks/history.h"
#include "wire/config.pb.h"
#include "wire/image.pb.h"

namespace tidegate {

// The live groups and, during an import, the staged groups that will replace them.
class Customers {
 public:
  [[nodiscard]] const Catalog& live() const { return live_; }
  [[nodiscard]] GroupSlots share_staged() const;
  [[nodiscard]] TablePlan staged_plan() const;
  [[nodiscard]] StageProgress stage_progress() const;
  [[nodiscard]] const Departures& departures() const { return departures_; }
  [[nodiscard]] std::uint64_t last_serial() const { return numbering_.serial; }

  // The region has numbered its groups from here on. 0 if an earlier release created it.
  [[nodiscard]] std::uint64_t first_serial() const { return first_serial_; }

  // See consensus/old_disks/history.h.
  void begin_serials(std::int64_t unix_ms) {
    leap_serials(unix_ms);
    first_serial_ = numbering_.serial;
  }
  void leap_serials(std::int64_t unix_ms) {
    numbering_.serial = consensus::leap(numbering_.serial, consensus::kSerialStretch, unix_ms);
  }

  // For the next command, once the last one has settled. Its plan goes to change() or step().
  [[nodiscard]] ChangePlanner planner(const Region& region, ConfigVersion version) const;
  [[nodiscard]] std::optional<Refusal> change(ChangePlan plan, Effects& effects);
  [[nodiscard]] std::optional<Refusal> step(const wire::StageStep& step, ChangePlan plan, Effects& effects);

  // As a Catalog's.
  [[nodiscard]] bool settled() const { return live_.settled() && (!stage_ || stage_->catalog.settled()); }
  std::size_t settle(std::size_t most_members);

  // Run with every command: discards an idle stage that an earlier release began. See also StageWatch.
  void expire_stage(Effects& effects);
  void discard_stage(ConfigVersion stage, Effects& effects);

  // The image has everything but the groups and the departures.
  [[nodiscard]] wire::CustomersImage save() const;
  [[nodiscard]] std::optional<Refusal> load(const wire::CustomersImage& image, Catalog live, Catalog staged,
                                            Departures departures);

 private:
  [[nodiscard]] std::optional<Refusal> begin(const wire::StageStep::Begin& begin, Catalog empty,
                                             Effects& effects);
  void advance(const wire::StageStep& step, ChangePlan plan, Effects& effects);
  void commit(ChangePlan& plan, Effects& effects);
  void revise_stage(ChangePlan::Amendment amendment, Effects& effects);
  void take_records(ChangePlan& plan, Effects& effects);

  Catalog live_;
  std::optional<Stage> stage_;
  Numbering numbering_;
  std::uint64_t first_serial_ = 0;
  Departures departures_;
  wire::CommandResult stage_failure_;  // Why a live change ended the last stage.
};

}  // namespace tidegate
