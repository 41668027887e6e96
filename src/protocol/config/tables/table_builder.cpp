#include "config/tables/table_builder.h"

#include <atomic>
#include <utility>

#include "base/check.h"

namespace tidegate {

struct TableBuilder::Shared {
  GroupTable table;  // The jobs' alone while any is unfinished.
  std::atomic<std::size_t> finished = 0;
  std::atomic<bool> wanted = true;
};

TableBuilder::TableBuilder(Offload offload)
    : offload_(std::move(offload)), shared_(std::make_shared<Shared>()) {}

TableBuilder::~TableBuilder() {
  shared_->wanted = false;
  offload_([last = std::move(shared_)] {});
}

void TableBuilder::add(ConfigVersion version, wire::TableEdit edit, ConfigUpdate& update) {
  for (const wire::GroupEdit& group : edit.groups()) {
    if (group.id() < kMaxGroups) update.expect_slot(group.id());
  }
  versions_.push_back(version);
  offload_([shared = shared_, edit = std::move(edit)] {
    if (shared->wanted) shared->table.edit(edit);
    ++shared->finished;
  });
}

std::optional<ConfigVersion> TableBuilder::backlog() const {
  const std::size_t finished = shared_->finished;
  return finished < versions_.size() ? std::optional(versions_[finished]) : std::nullopt;
}

GroupTable& TableBuilder::table() {
  check(!backlog(), "a table is put to use only when it is whole");
  return shared_->table;
}

}  // namespace tidegate
