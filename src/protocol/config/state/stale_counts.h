#pragma once

#include "config/events/event_log.h"
#include "wire/config.pb.h"

namespace tidegate {

// A count of a pool holds the sums of its other groups, so it is void once any of those has bought more, come
// or gone. Its `if_version` is the version of the configuration that it was made from. This takes out the
// void ones, and that field.
void drop_stale_counts(const EventLog& events, wire::Command& command);

}  // namespace tidegate
