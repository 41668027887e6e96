#include "admin/customer_view.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "net/secrets.h"

namespace tidegate::admin {
namespace {

// Wherever they stand in an answer, these are emptied.
constexpr std::array<std::string_view, 6> kHiddenFields = {"servers",           "missing", "gaps",
                                                           "servers_with_gaps", "serials", "version"};

constexpr std::size_t kLongestCursor = 52;  // Each is padded to that, as its length would show its digits.
constexpr std::size_t kNonceBytes = sizeof(std::uint64_t);

std::uint64_t nonce_in(std::string_view bytes) {
  return std::uint64_t{read_big_endian(bytes)} << 32U | read_big_endian(bytes.substr(4));
}

Cipher cipher_of(const Secret& key) { return Cipher(derive(key, "cursor", {})); }

}  // namespace

CustomerView::CustomerView(const Group& group)
    : serial_(group.limits.serial), key_(derive({}, "cursors", {group.tokens->all(0).cursor_key()})) {}

void CustomerView::narrow(Json& answer) const {
  if (!answer.is_structured()) return;
  if (answer.is_object()) {
    answer.erase("actor");
    for (const auto& [field, value] : answer.items()) {
      if (std::ranges::count(kHiddenFields, field) > 0 || (field == "serial" && value == serial_))
        value.clear();
      if ((field == "cursor" || field == "next") && value.is_string())
        value = seal_cursor(value.get<std::string>(), /*must_repeat=*/field == "cursor");
    }
  }
  for (Json& part : answer) narrow(part);
}

// An event's cursor names it, so its nonce comes of its text. A `next` is new each time, or it would show
// whether the region has changed.
std::string CustomerView::seal_cursor(std::string cursor, bool must_repeat) const {
  cursor.resize(std::max(cursor.size(), kLongestCursor), ' ');
  const Secret digest = derive(key_, "nonce", {cursor});
  std::string sealed =
      must_repeat ? std::string(text_of(digest).substr(0, kNonceBytes)) : random_bytes(kNonceBytes);
  const std::uint64_t nonce = nonce_in(sealed);
  sealed += cursor;
  cipher_of(key_).seal(nonce, sealed, kNonceBytes);
  return absl::BytesToHexString(sealed);
}

std::optional<std::string> CustomerView::open_cursor(std::string_view sealed) const {
  if (sealed.size() != 2 * (kNonceBytes + kLongestCursor + Cipher::kTagBytes) ||
      !std::ranges::all_of(sealed, absl::ascii_isxdigit))
    return std::nullopt;
  const std::string bytes = absl::HexStringToBytes(std::string(sealed));
  std::string cursor;
  if (!cipher_of(key_).open(nonce_in(bytes), std::string_view(bytes).substr(kNonceBytes), cursor))
    return std::nullopt;
  absl::StripTrailingAsciiWhitespace(&cursor);
  return cursor;
}

}  // namespace tidegate::admin
