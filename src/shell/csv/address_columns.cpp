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

// The longest stretches of those characters.
auto runs_of(std::string_view characters, std::string text) {
  std::ranges::replace_if(text, [&](char c) { return characters.find(c) == std::string_view::npos; }, ' ');
  return std::vector<std::string>(absl::StrSplit(text, ' ', absl::SkipEmpty()));
}

// In any form, such as a range, a pattern, an address with a port, or a sentence.
bool holds_an_address(const std::string& text) {
  const auto is_ipv4 = [](const std::string& run) { return runs_of("0123456789*", run).size() == 4; };
  const auto is_ipv6 = [](const std::string& run) {
    const bool has_label = run.starts_with(':') && !run.starts_with("::");  // Such as `default:`.
    return std::ranges::any_of(run, absl::ascii_isdigit) && std::ranges::count(run, ':') >= 2 &&
           parse_member(run.substr(has_label ? 1 : 0)).ok();
  };
  return std::ranges::any_of(runs_of("0123456789*.", text), is_ipv4) ||
         std::ranges::any_of(runs_of("0123456789abcdefABCDEF:", text), is_ipv6);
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
