#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "wire/feed.pb.h"

namespace tidegate {

// A serialized wire::Delta, cut so that an event loop can copy and sign each piece in a moment. Joining two
// such lists merges their deltas. Every replica cuts one delta alike.
using DeltaPieces = std::vector<std::string>;

inline constexpr std::size_t kDeltaPieceBytes = std::size_t{128} << 10U;

[[nodiscard]] DeltaPieces cut_delta(const wire::Delta& delta);
void append_pieces(DeltaPieces more, DeltaPieces& pieces);
[[nodiscard]] bool parse_delta(const DeltaPieces& pieces, wire::Delta& delta);

// The pieces of one delta, which may come in any order and from any node.
class DeltaAssembly {
 public:
  // Whether it was news.
  bool add(const wire::DeltaPiece& piece);

  [[nodiscard]] bool begun() const { return !pieces_.empty(); }
  [[nodiscard]] bool whole() const { return begun() && first_missing_ == pieces_.size(); }
  [[nodiscard]] std::uint32_t first_missing() const { return first_missing_; }
  [[nodiscard]] DeltaPieces take();

 private:
  DeltaPieces pieces_;  // Empty where they are missing.
  std::uint32_t first_missing_ = 0;
};

}  // namespace tidegate
