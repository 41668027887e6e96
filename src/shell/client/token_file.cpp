#include "client/token_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "base/status.h"
#include "net/fd.h"
#include "net/secrets.h"

namespace tidegate {
namespace {

constexpr std::size_t kShortestSecret = 16;
constexpr std::size_t kLongestName = 64;

// Any other lone word is a slip or a decoration, which others may guess.
bool is_bare_secret(const std::string& word, const std::string& file) {
  if (word.size() == kSecretCharacters && std::ranges::all_of(word, absl::ascii_isxdigit)) return true;
  return absl::StripAsciiWhitespace(file) == word && !is_decoration(word);
}

// None in a comment.
std::vector<std::string> words_of(absl::string_view line) {
  std::vector<std::string> words = absl::StrSplit(line, absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
  if (!words.empty() && words.front().starts_with('#')) words.clear();
  return words;
}

absl::StatusOr<ApiToken> parse_token(const std::vector<std::string>& words) {
  if (words.size() != 3 || (words[1] != "read" && words[1] != "write")) {
    return absl::InvalidArgumentError("write NAME read|write SECRET");
  }
  if (words[0].size() > kLongestName || !std::ranges::all_of(words[0] + words[2], absl::ascii_isgraph)) {
    return absl::InvalidArgumentError(fmt::format(
        "names and secrets are printable ASCII, and a name has at most {} characters", kLongestName));
  }
  if (words[2].size() < kShortestSecret) {
    return absl::InvalidArgumentError(fmt::format("a secret needs at least {} characters", kShortestSecret));
  }
  return ApiToken{words[0], words[1] == "read" ? http::Access::kRead : http::Access::kWrite, words[2]};
}

}  // namespace

absl::StatusOr<std::vector<ApiToken>> parse_tokens(const std::string& file) {
  if (absl::StrContains(file, '\0')) return absl::InvalidArgumentError("it is not ASCII or UTF-8");
  const std::string text(absl::StripPrefix(file, kByteOrderMark));
  std::vector<ApiToken> tokens;
  std::size_t number = 0;
  for (const auto line : absl::StrSplit(text, '\n')) {
    ++number;
    std::vector<std::string> words = words_of(line);
    if (words.empty()) continue;
    if (tokens.empty() && words.size() == 1 && is_bare_secret(words[0], text))
      words.insert(words.begin(), {"admin", "write"});
    auto token = parse_token(words);
    if (token.ok() && std::ranges::count(tokens, token->secret, &ApiToken::secret) > 0) {
      token = absl::InvalidArgumentError("an earlier line has the same secret");
    }
    if (!token.ok()) return in_context(fmt::format("line {}", number), token.status());
    tokens.push_back(*std::move(token));
  }
  return tokens;
}

absl::StatusOr<std::vector<ApiToken>> load_tokens(const std::string& path) {
  TIDEGATE_ASSIGN(const std::string text, read_small_file(path));
  auto tokens = parse_tokens(text);
  if (!tokens.ok()) return in_context(path, tokens.status());
  if (tokens->empty()) return absl::InvalidArgumentError(path + ": holds no token");
  return tokens;
}

std::string write_tokens(std::span<const ApiToken> tokens, const std::string& earlier) {
  std::string text;
  const auto write_next = [&] {
    text += fmt::format("{} {} {}\n", tokens[0].name, access_name(tokens[0].access), tokens[0].secret);
    tokens = tokens.subspan(1);
  };
  std::istringstream lines(std::string(absl::StripPrefix(earlier, kByteOrderMark)));
  for (std::string line; std::getline(lines, line);) {
    const std::vector<std::string> words = words_of(line);
    if (words.empty()) {
      text += line + "\n";
    } else if (!tokens.empty() && words.back() == tokens[0].secret) {
      write_next();
    }
  }
  while (!tokens.empty()) write_next();
  return text;
}

std::string_view access_name(http::Access access) {
  return access == http::Access::kWrite ? "write" : "read";
}

}  // namespace tidegate
