#pragma once

#include <functional>

#include "absl/status/statusor.h"
#include "telemetry/explain/explanation.h"

// A packet between two groups is dropped at one of them, and only that one's explanation shows whose fault
// that was.
namespace tidegate::telemetry {

using Explained = std::function<void(absl::StatusOr<Explanation>)>;

// Of what the other end refused in one second, the part that was the provider's fault there gets that cause
// here too, as far as the cap that is enforced here had room for it.
void share_causes(std::uint64_t refused, const Traffic& theirs, Rate cap, Traffic& ours);

// Has each of the `other_groups` explained for the same span, and does that for each second.
void blame_other_ends(Explanation explanation, const std::function<void(Serial, Explained)>& explain_other,
                      Explained done);

}  // namespace tidegate::telemetry
