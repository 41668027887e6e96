#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/address.h"

// The form in which servers are sent members. A sorted list takes one to three bytes for an IPv4 address.
//
// It is a series of runs. A run is a byte for the prefixes' length (plus 64 for IPv6), a byte that counts
// them, and a varint for each: how many prefixes of its own size it lies past the one before. A scope before
// a run holds from there on, and the next prefix is counted from zero.
namespace tidegate {

// `packed` is a list from pack_members(). Whether a single address was written with its length is lost.
[[nodiscard]] std::string to_gaps(std::string_view packed);

class GapReader {
 public:
  explicit GapReader(std::string_view gaps = {}) : rest_(gaps) {}

  // False at the end of the list or at malformed bytes.
  [[nodiscard]] bool read(Prefix& member);

 private:
  [[nodiscard]] bool start_run();

  std::string_view rest_;
  Prefix last_;
  unsigned left_in_run_ = 0;
};

}  // namespace tidegate
