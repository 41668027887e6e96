#include "config/import/import_doubts.h"

#include <fmt/format.h>

#include "base/units.h"
#include "config/state/members.h"

namespace tidegate {
namespace {

constexpr std::size_t kMostSpeltBytes = 16 << 20;

// Each of these adds to a line the fields that a write sets.
void add_members(std::string& line, std::string_view field, std::string_view packed) {
  if (!packed.empty()) line += fmt::format("; {}", field);
  while (const auto member = take_member(packed)) line += " " + to_string(*member);
}

void add_rate(std::string& line, std::string_view field, std::uint64_t rate) {
  if (rate != 0) line += fmt::format("; {} {}", field, to_string(Rate{rate}));
}

void add_rated(std::string& line, const auto& ceilings, const auto& minimums) {
  for (const wire::CeilingSpec& ceiling : ceilings) {
    add_members(line, "ceiling of", ceiling.member());
    add_rate(line, "its ingress", ceiling.ingress_cap());
    add_rate(line, "its egress", ceiling.egress_cap());
  }
  for (const wire::MinimumSpec& minimum : minimums) {
    add_members(line, "minimum of", minimum.member());
    add_rate(line, "its ingress", minimum.ingress_rate());
    add_rate(line, "its egress", minimum.egress_rate());
  }
}

void add_limits(std::string& line, const auto& fields, bool sets_mode, bool sets_shadow) {
  const std::string_view mode = fields.exempt() ? "exempt" : fields.loose() ? "loose" : "strict";
  if (sets_mode) line += fmt::format("; mode {}", mode);
  add_rate(line, "ingress_cap", fields.ingress_cap());
  add_rate(line, "egress_cap", fields.egress_cap());
  if (sets_shadow) line += fmt::format("; shadow {}", fields.shadow());
  if (fields.has_is_protected()) line += fmt::format("; protected {}", fields.is_protected());
}

std::string spell_out(const wire::GroupChange& change) {
  const std::string_view verb = change.has_put() ? "PUT" : change.has_patch() ? "PATCH" : "DELETE";
  std::string line = fmt::format("{} {}", verb, change.name());
  if (change.has_if_version()) line += fmt::format("; if at version {}", change.if_version());
  if (const wire::GroupSpec& put = change.put(); change.has_put()) {
    add_limits(line, put, /*sets_mode=*/true, put.shadow());
    add_members(line, "members", put.members());
    add_rated(line, put.ceilings(), put.minimums());
  }
  const wire::GroupPatch& patch = change.patch();
  add_limits(line, patch, patch.has_loose(), patch.has_shadow());
  add_members(line, "remove", patch.remove());
  add_members(line, "add", patch.add());
  add_members(line, "move", patch.move());
  add_members(line, "remove the ceilings of", patch.remove_ceilings());
  add_members(line, "remove the minimums of", patch.remove_minimums());
  add_rated(line, patch.set_ceilings(), patch.set_minimums());
  return line;
}

}  // namespace

void ImportDoubts::note(const wire::Command& command, const Effects& effects) {
  if (effects.is_early_commit) {
    if (import_ == 0) since_unix_ms_ = effects.unix_ms;
    import_ = effects.version;
  }
  if (command.has_fork()) refused_.clear();
  if (import_ == 0 || effects.result.code() == 0 || !(command.has_groups() || command.has_stage())) return;
  if (refused_.size() > kMostSpeltBytes) return;
  const std::string start = fmt::format("\n  version {}: ", effects.version);
  if (command.has_stage()) refused_ += start + "a step of an import or a restore";
  for (const wire::GroupChange& change : command.groups().changes()) refused_ += start + spell_out(change);
}

absl::Status ImportDoubts::check_no_write_is_lost() const {
  if (refused_.empty()) return absl::OkStatus();
  return absl::DataLossError(fmt::format(
      "release 0.4.0 may have acknowledged these writes, which fail after the import at version {}. Note "
      "those that you need, start with --accept-lost-writes, and make them again; see docs/recovery.md:{}{}",
      import_, refused_, refused_.size() > kMostSpeltBytes ? "\n  and perhaps later ones" : ""));
}

}  // namespace tidegate
