#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/offload.h"
#include "config/group.h"
#include "config/tables/group_table.h"

namespace tidegate {

// Fills a table that packets cannot see yet, away from the thread that forwards them. The work is mostly
// waiting for memory, and one fresh huge page can take a virtual machine tens of milliseconds.
class TableBuilder {
 public:
  explicit TableBuilder(Offload offload);
  ~TableBuilder();  // Calls off the edits that have not begun. The table is freed where it was built.
  TableBuilder(const TableBuilder&) = delete;
  TableBuilder& operator=(const TableBuilder&) = delete;

  // Tells `update` which slots the table will use.
  void add(ConfigVersion version, wire::TableEdit edit, ConfigUpdate& update);

  // The version of the oldest edit that is not in the table yet, if there is one.
  [[nodiscard]] std::optional<ConfigVersion> backlog() const;

  // Only while there is no backlog.
  [[nodiscard]] GroupTable& table();

 private:
  struct Shared;

  Offload offload_;
  std::shared_ptr<Shared> shared_;
  std::vector<ConfigVersion> versions_;  // Of each edit.
};

}  // namespace tidegate
