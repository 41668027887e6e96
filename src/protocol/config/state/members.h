#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/address.h"

// Lists of members: their packed form, and set arithmetic on them.
namespace tidegate {

// The form that commands, snapshots and memory all use: 5 bytes for IPv4 and 17 for IPv6, in the order given.
// Packed lists can be concatenated.
[[nodiscard]] std::string pack_members(std::span<const Prefix> members);
void append_member(std::string& packed, const Prefix& member);

// Empty if the bytes are not a packed list.
[[nodiscard]] std::optional<std::vector<Prefix>> unpack_members(std::string_view packed);

// Takes the first member off a packed list. Empty, with the list left alone, at its end or at malformed
// bytes.
[[nodiscard]] std::optional<Prefix> take_member(std::string_view& packed);

// The sum of their table_weight().
[[nodiscard]] std::size_t weight_of(std::span<const Prefix> members);

// A cover is a sorted list of disjoint prefixes. This one drops members that lie inside others.
[[nodiscard]] std::vector<Prefix> cover_of(std::vector<Prefix> members);

// The prefixes of a cover that overlap `prefix`.
[[nodiscard]] std::span<const Prefix> overlapping(std::span<const Prefix> cover, const Prefix& prefix);

// Whether two covers share an address. The work grows with the shorter.
[[nodiscard]] bool intersect(std::span<const Prefix> cover, std::span<const Prefix> other);

// Cutting a wide IPv6 prefix can leave the piece ::ffff:0:0/96, which as a member means all of IPv4.
enum class MappedPiece : std::uint8_t { kDropped, kKept };

// `members` less the addresses of the cover `holes`, in the same order. A prefix with a hole in it gives way
// to the fewest prefixes that hold the rest. Empty if that takes more than `limit` members. However the
// members overlap, the work grows only with their number, the holes inside them and the outcome.
[[nodiscard]] std::optional<std::vector<Prefix>> cut_out(std::span<const Prefix> members,
                                                         std::span<const Prefix> holes, std::size_t limit,
                                                         MappedPiece mapped = MappedPiece::kDropped);

}  // namespace tidegate
