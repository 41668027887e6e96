#pragma once

#include "config/events/event_log.h"
#include "config/state/effects.h"
#include "config/state/revision.h"
#include "wire/events.pb.h"

// Turns each change of the configuration into an event for the log of events.
namespace tidegate {

// An event lists at most this many members, ceilings or minimums of each kind, and is then marked truncated.
inline constexpr std::size_t kMostListedInEvent = 256;

// Describes the change of one group, as a line for people and as an event for programs.
void add_notes(const Revision& revision, wire::Rules rules, std::vector<Effects::Note>& notes);

// An import's serialized event, for Effects::Note::event. It is `itemized` if each group has an event too.
[[nodiscard]] std::string import_event(std::size_t created, std::size_t changed, std::size_t deleted,
                                       bool itemized);

// The whole event for one of a command's notes. If the note has no event, the command itself is its body.
[[nodiscard]] wire::Event event_of(const wire::Command& command, const Effects::Note& note);

// How many of the newest events stepped the roster's version within a few seconds of that time.
[[nodiscard]] std::uint64_t fresh_roster_steps(const EventLog& log, std::int64_t unix_ms);

// When the first change after this version was made, by its allocator's wall clock. Nothing if it has no
// event.
[[nodiscard]] std::optional<std::int64_t> unix_ms_of_change_after(const EventLog& log, std::uint64_t version);

// No group has changed after this version.
[[nodiscard]] std::uint64_t last_change_of_groups(const EventLog& log);

}  // namespace tidegate
