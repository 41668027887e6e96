#pragma once

#include <google/protobuf/io/coded_stream.h>

#include <array>
#include <bit>
#include <cstdint>
#include <string>
#include <string_view>

// Rows of numbers, as varints. A row is a mask of the columns in which it differs from the row before, and
// the XOR for each of those. The first seven columns share one byte of mask. A reader skips columns that it
// does not know, so a later release may add some at the end.
namespace tidegate {

using Row = std::array<std::uint64_t, 14>;

class RowWriter {
 public:
  explicit RowWriter(std::string& out) : out_(out) { out_.clear(); }

  void word(std::uint64_t value) {
    for (; value >= 0x80; value >>= 7U) out_.push_back(static_cast<char>(value | 0x80U));
    out_.push_back(static_cast<char>(value));
  }

  void row(const Row& row, const Row& before) {
    std::uint64_t mask = 0;
    for (std::size_t i = 0; i < row.size(); ++i) mask |= std::uint64_t{row[i] != before[i]} << i;
    word(mask);
    for (; mask != 0; mask &= mask - 1) word(row[std::countr_zero(mask)] ^ before[std::countr_zero(mask)]);
  }

 private:
  std::string& out_;
};

// After a failure it reads zeros.
class RowReader {
 public:
  explicit RowReader(std::string_view bytes)
      : in_(reinterpret_cast<const std::uint8_t*>(bytes.data()), static_cast<int>(bytes.size())) {}

  [[nodiscard]] bool ok() const { return ok_; }
  [[nodiscard]] bool has_more() const { return ok_ && in_.BytesUntilLimit() > 0; }
  void fail() { ok_ = false; }

  [[nodiscard]] std::uint64_t word() {
    std::uint64_t value = 0;
    ok_ = ok_ && in_.ReadVarint64(&value);
    return ok_ ? value : 0;
  }

  // Turns the row before into the next.
  void row(Row& row) {
    for (std::uint64_t mask = word(); mask != 0; mask &= mask - 1) {
      const std::uint64_t change = word();
      if (const int column = std::countr_zero(mask); column < std::ssize(row)) row[column] ^= change;
    }
  }

 private:
  google::protobuf::io::CodedInputStream in_;
  bool ok_ = true;
};

}  // namespace tidegate
