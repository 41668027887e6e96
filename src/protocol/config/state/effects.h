#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "config/feed/delta_pieces.h"
#include "config/group.h"
#include "config/tables/update.h"
#include "wire/config.pb.h"
#include "wire/feed.pb.h"

namespace tidegate {

// One command's place in the log, and all that it gives rise to besides the new state.
struct Effects {
  struct Note {
    std::string group;
    std::string summary;
    bool any_group = false;
    std::string event;  // What the summary says of groups, as a serialized wire::Event.
  };

  ConfigVersion version = 0;
  std::int64_t unix_ms = 0;
  wire::Rules rules = wire::FIRST_RULES;

  wire::CommandResult result;         // For the caller.
  wire::Delta delta;                  // For servers,
  DeltaPieces edits;                  // with its edits of the tables, which were serialized beforehand.
  std::size_t live_weight = 0;        // Of the edit of the live one.
  ConfigUpdate& update;               // For this replica's slices and leases.
  std::vector<Note> notes;            // For the record of changes.
  ConfigVersion unchanged_since = 0;  // As in a ChangePlan.
  bool is_early_commit = false;       // See ImportDoubts.
};

}  // namespace tidegate
