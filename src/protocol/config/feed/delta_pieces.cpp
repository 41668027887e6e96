#include "config/feed/delta_pieces.h"

#include <absl/strings/str_join.h>

#include <utility>

namespace tidegate {
namespace {

constexpr std::uint32_t kMostPieces = 4'096;

}  // namespace

DeltaPieces cut_delta(const wire::Delta& delta) {
  const std::string bytes = delta.SerializeAsString();
  DeltaPieces pieces;
  for (std::size_t offset = 0; offset < bytes.size(); offset += kDeltaPieceBytes)
    pieces.push_back(bytes.substr(offset, kDeltaPieceBytes));
  return pieces;
}

void append_pieces(DeltaPieces more, DeltaPieces& pieces) {
  for (std::string& piece : more) {
    if (!pieces.empty() && pieces.back().size() + piece.size() <= kDeltaPieceBytes) {
      pieces.back() += piece;
    } else {
      pieces.push_back(std::move(piece));
    }
  }
}

bool parse_delta(const DeltaPieces& pieces, wire::Delta& delta) {
  if (pieces.size() == 1) return delta.ParseFromString(pieces.front());
  return delta.ParseFromString(absl::StrJoin(pieces, ""));
}

bool DeltaAssembly::add(const wire::DeltaPiece& piece) {
  if (piece.index() >= piece.count() || piece.count() > kMostPieces || piece.data().empty()) return false;
  if (piece.count() != pieces_.size()) {
    pieces_.assign(piece.count(), {});
    first_missing_ = 0;
  }
  if (!pieces_[piece.index()].empty()) return false;
  pieces_[piece.index()] = piece.data();
  while (first_missing_ < pieces_.size() && !pieces_[first_missing_].empty()) ++first_missing_;
  return true;
}

DeltaPieces DeltaAssembly::take() { return std::exchange(*this, {}).pieces_; }

}  // namespace tidegate
