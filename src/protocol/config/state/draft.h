#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "config/state/catalog.h"
#include "wire/config.pb.h"

namespace tidegate {

// Works out what a list of changes would make of each group, without touching the catalog.
class Draft {
 public:
  // `catalog` is `live`, or an import's stage.
  Draft(const Catalog& catalog, const Catalog& live, Rate min_cap, wire::Rules rules)
      : catalog_(catalog), live_(live), min_cap_(min_cap), rules_(rules) {}

  // After a refusal, the draft is of no further use.
  [[nodiscard]] std::optional<Refusal> change_all(const wire::GroupChanges& changes);

  // `finish` gives each remaining group its version, and slots and serials where it has none.
  [[nodiscard]] std::vector<Revision> revisions(const std::function<void(Group&)>& finish) &&;

 private:
  struct Sketch {
    std::optional<Group> group;  // Empty while it does not exist.
    bool is_counted = false;     // Its members have been put or edited, and count as work.
  };

  Sketch& sketch_of(const std::string& name);
  std::optional<Refusal> change(const wire::GroupChange& change);
  std::optional<Refusal> check_version(const wire::GroupChange& change) const;
  std::optional<Refusal> patch(const wire::GroupPatch& patch, Sketch& sketch);
  std::optional<Refusal> patch_members(const wire::GroupPatch& patch, Sketch& sketch);
  std::optional<Refusal> remove(const std::vector<Prefix>& members, Sketch& sketch);
  std::optional<Refusal> take_from_others(std::vector<Prefix> members, const Sketch& taker);
  std::optional<Refusal> cut(std::span<const Prefix> holes, Sketch& sketch, bool prunes);
  std::optional<Refusal> count_work(std::size_t members);

  const Catalog& catalog_;
  const Catalog& live_;
  Rate min_cap_;
  wire::Rules rules_;
  std::map<std::string, Sketch> sketches_;  // A std::map, as references to sketches outlive insertions.
  std::size_t members_handled_ = 0;
};

}  // namespace tidegate
