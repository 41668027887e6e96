#include "csv/address_columns.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "base/excerpt.h"
#include "config/group.h"

namespace tidegate::csv {
namespace {

constexpr std::size_t kMostNamed = 10;
constexpr std::size_t kLongestTitle = 64;  // std::regex recurses on each character.

// In any form, such as a range, a prefix with a remark, or a sentence.
bool holds_an_address(const std::string& text) {
  for (const auto word : absl::StrSplit(text, absl::ByAnyChar(" \t\r\n,;|-=/@()[]\"'"), absl::SkipEmpty())) {
    const bool may_be_one = std::ranges::count(word, '.') == 3 || std::ranges::count(word, ':') >= 2;
    if (may_be_one && parse_member({word.data(), word.size()}).ok()) return true;
  }
  return false;
}

bool means_members(std::string_view title) {
  static const std::regex words_for_members(
      ".*member.*|(ip|v|address(es)?|prefix(es)?|subnet|network|range|cidr|s|extra|more|other)+");
  std::string letters = absl::AsciiStrToLower(std::string(title.substr(0, kLongestTitle)));
  std::erase_if(letters, [](char c) { return !absl::ascii_isalpha(static_cast<unsigned char>(c)); });
  return std::regex_match(letters, words_for_members);
}

}  // namespace

absl::Status AddressColumns::note(const Row& row) {
  for (const auto& [position, title, text] : row.others) {
    if (titles_.contains(position) || !holds_an_address(text)) continue;
    titles_[position] = title.empty() ? fmt::format("number {}", position + 1) : excerpt(title);
    if (means_members(title)) {
      return absl::InvalidArgumentError(
          fmt::format("the addresses in the column {} would have no cap. Move them under members, or give "
                      "the column a title that does not mean members",
                      titles_[position]));
    }
  }
  return absl::OkStatus();
}

std::vector<std::string> AddressColumns::titles() const {
  std::vector<std::string> titles;
  for (const auto& [position, title] : titles_) {
    if (titles.size() < kMostNamed) titles.push_back(title);
  }
  return titles;
}

}  // namespace tidegate::csv
