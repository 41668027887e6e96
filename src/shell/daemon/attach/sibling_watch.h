#pragma once

#include <set>

#include "daemon/attach/layout.h"

namespace tidegate::attach {

// Tells the programs which link addresses are those of a macvlan's siblings. The kernel sends no notice of a
// new one.
class SiblingWatch {
 public:
  explicit SiblingWatch(const Program& program) : map_(program.sibling_map) {}

  // Returns the macvlans that have a sibling which the programs did not know.
  [[nodiscard]] std::set<int> look(const std::vector<Exit>& exits);

 private:
  const Fd& map_;
  std::set<Sibling> known_;
};

}  // namespace tidegate::attach
