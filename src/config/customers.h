#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <string>
#include <vector>

#include "config/catalog.h"
#include "config/effects.h"
#include "wire/config.pb.h"
#include "wire/image.pb.h"

namespace tidegate {

// The live groups and, during an import, the staged groups that will replace them.
//
// A name has the same slot in both catalogs, so a group keeps its meters and slices across the switch. A
// stage first takes the imported groups, and then carries over the other live ones in order of slot. A live
// change to a group that has been carried over is made to the stage too.
class Customers {
 public:
  [[nodiscard]] const Catalog& live() const { return live_; }
  [[nodiscard]] GroupSlots share_staged() const;
  [[nodiscard]] TablePlan staged_plan() const;

  [[nodiscard]] std::optional<Refusal> change(const wire::GroupChanges& changes, Rate min_cap,
                                              Effects& effects);
  [[nodiscard]] std::optional<Refusal> step(const wire::StageStep& step, Rate min_cap, Effects& effects);

  // Run with every command: discards a stage whose importer has gone.
  void expire_stage(Effects& effects);
  void discard_stage(ConfigVersion stage, Effects& effects);

  // The image has everything but the groups themselves.
  [[nodiscard]] wire::CustomersImage save() const;
  [[nodiscard]] std::optional<Refusal> load(const wire::CustomersImage& image, Catalog live, Catalog staged);

 private:
  struct Stage {
    ConfigVersion id = 0;
    bool replace = false;
    std::int64_t last_step_unix_ms = 0;
    GroupId carried_below = 0;   // Zero until the carrying starts.
    std::vector<bool> imported;  // By GroupId.
    Catalog catalog;

    [[nodiscard]] bool is_imported(GroupId id) const { return id < imported.size() && imported[id]; }
  };

  // `given` holds the slots that this command has handed out, and that no catalog shows yet.
  void give_slot(Group& group, absl::flat_hash_set<GroupId>& given);
  [[nodiscard]] std::optional<Refusal> advance(const wire::StageStep& step, Rate min_cap, Effects& effects);
  [[nodiscard]] std::optional<Refusal> stage_groups(const wire::GroupChanges& changes, Rate min_cap,
                                                    Effects& effects);
  [[nodiscard]] std::optional<Refusal> carry(Effects& effects);
  [[nodiscard]] std::optional<Refusal> commit(Effects& effects);
  [[nodiscard]] std::optional<Refusal> revise_stage(std::span<const Revision> revisions, Effects& effects);
  void mirror(std::span<const Revision> revisions, Effects& effects);

  Catalog live_;
  std::optional<Stage> stage_;
  GroupId last_slot_ = kNoGroup;
  std::uint64_t last_serial_ = 0;
  wire::CommandResult stage_failure_;  // Why a live change ended the last stage.
};

}  // namespace tidegate
