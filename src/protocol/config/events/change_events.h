#pragma once

#include "config/state/effects.h"
#include "config/state/revision.h"
#include "wire/events.pb.h"

// Changes of the configuration, as data for programs.
namespace tidegate {

// In each list of one event.
inline constexpr std::size_t kMostListedInEvent = 256;

[[nodiscard]] Effects::Note note_of(const Revision& revision);

// For Effects::Note::event.
[[nodiscard]] std::string import_event(std::size_t created, std::size_t changed, std::size_t deleted,
                                       bool itemized);

[[nodiscard]] wire::Event event_of(const wire::Command& command, const Effects::Note& note);

}  // namespace tidegate
