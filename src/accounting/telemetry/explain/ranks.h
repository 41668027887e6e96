#pragma once

#include <absl/functional/function_ref.h>

#include "wire/telemetry.pb.h"

namespace tidegate::telemetry {

using AskOneScope = absl::FunctionRef<wire::Answer::Holder(const wire::Question::Holder&)>;

// Members of several ranks may have had an address. This asks about each rank, and returns the holder, the
// other groups and the moves that the address's packets went by. So one that gets a group of its own moves
// there from its default group.
[[nodiscard]] wire::Answer::Holder across_ranks(const wire::Question::Holder& question, AskOneScope ask);

}  // namespace tidegate::telemetry
