#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "client/group_json.h"
#include "config/group.h"
#include "net/cipher.h"

namespace tidegate::admin {

// Makes an answer fit for a group's token. It then names no node and no other group. Versions, serials and
// cursors count the whole region's changes, so the first two are 0, and cursors are encrypted.
class CustomerView {
 public:
  explicit CustomerView(const Group& group);  // It has a token.

  void narrow(Json& answer) const;

  // Nothing unless narrow() made it, under this group's key.
  [[nodiscard]] std::optional<std::string> open_cursor(std::string_view sealed) const;

 private:
  [[nodiscard]] std::string seal_cursor(std::string cursor, bool must_repeat) const;

  std::uint64_t serial_;
  Secret key_;
};

}  // namespace tidegate::admin
