#pragma once

#include <vector>

#include "telemetry/lines.h"

// A group's line includes what its ceilings dropped, under the causes that each server saw. Whether a ceiling
// had room for that shows only in the sum of all servers' lines for that ceiling.
namespace tidegate::telemetry {

// Of one cap, in one second of one server.
inline constexpr std::size_t kMostCeilingLines = 64;

// How many of those a server sends for each second, when it is asked about this span.
[[nodiscard]] std::size_t ceilings_in_answer(Span span);

// Makes `over_ceiling` of those of the group's drops that this ceiling had no room for. Returns their bytes.
std::uint64_t blame_ceiling(const Line& ceiling, Line& group);

// The reverse, for a second in which a silent server held part of the ceiling: the others took it to be full.
std::uint64_t excuse_ceiling(const Line& ceiling, Line& group);

// Keeps at most `limit` ceilings for each key, those with drops in doubt first. The others are judged here,
// by this server's traffic alone. Both lists are one server's, sorted by key.
void thin_ceilings(std::vector<Line>& ceilings, std::size_t limit, std::vector<Line>& groups);

}  // namespace tidegate::telemetry
