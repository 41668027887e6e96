#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/address.h"

namespace tidegate {

// A list of members, packed as in members.h. A long one is in pieces, which its copies share, so an edit
// costs only as much as the pieces that it touches. Where the pieces are cut differs between replicas.
class PackedList {
 public:
  static constexpr std::size_t kPieceBytes = 2'048;

  // Neighbouring pieces, and the part of the caller's cover that concerns them.
  struct Run {
    std::size_t first = 0;
    std::size_t end = 0;
    std::span<const Prefix> cover;
  };
  using Runs = std::vector<Run>;

  struct Difference {
    std::vector<Prefix> removed;
    std::vector<Prefix> added;
  };

  PackedList() = default;
  explicit PackedList(std::span<const Prefix> members);

  [[nodiscard]] std::size_t size() const;  // In bytes.
  [[nodiscard]] bool empty() const { return piece(0).empty(); }
  [[nodiscard]] std::string bytes(std::size_t from = 0, std::size_t most = SIZE_MAX) const;
  [[nodiscard]] std::vector<Prefix> unpack() const { return unpack({{0, piece_count()}}); }
  [[nodiscard]] std::vector<Prefix> unpack(const Runs& runs) const;

  [[nodiscard]] std::size_t piece_count() const;  // At least 1.
  [[nodiscard]] std::string_view piece(std::size_t index) const;

  // Only of a list that is a cover: where the prefixes of another overlap it, or would go.
  [[nodiscard]] Runs runs_near(std::span<const Prefix> cover) const;

  // Of any list: at least the pieces that hold one of these members.
  [[nodiscard]] Runs runs_holding(std::span<const Prefix> members) const;

  using Edit = absl::FunctionRef<void(const Run& run, std::vector<Prefix>& members)>;
  void rewrite(const Runs& runs, Edit edit);
  void append(std::span<const Prefix> members);

  // Sorted. It skips the pieces that the lists share, so no member of those may also be in another piece.
  [[nodiscard]] Difference difference_to(const PackedList& after) const;

  bool operator==(const PackedList& other) const;

 private:
  using Pieces = std::vector<std::shared_ptr<const std::string>>;

  void replace(std::size_t first, std::size_t end, std::string packed);
  [[nodiscard]] std::vector<Prefix> not_shared_with(const PackedList& other) const;

  std::variant<std::string, Pieces> content_;  // Two or more pieces, of which none is empty.
};

}  // namespace tidegate
