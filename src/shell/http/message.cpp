#include "http/message.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"
#include "base/excerpt.h"

namespace tidegate::http {
namespace {

struct ErrorKind {
  absl::StatusCode code;
  std::string_view name;
  int status;
};

constexpr std::array<ErrorKind, 14> kErrorKinds{{
    {absl::StatusCode::kInternal, "internal", 500},
    {absl::StatusCode::kInvalidArgument, "invalid_argument", 400},
    {absl::StatusCode::kUnauthenticated, "unauthenticated", 401},
    {absl::StatusCode::kPermissionDenied, "permission_denied", 403},
    {absl::StatusCode::kNotFound, "not_found", 404},
    {absl::StatusCode::kAlreadyExists, "conflict", 409},
    {absl::StatusCode::kAborted, "refused", 409},
    {absl::StatusCode::kCancelled, "expired", 410},
    {absl::StatusCode::kFailedPrecondition, "version_mismatch", 412},
    {absl::StatusCode::kOutOfRange, "over_limit", 413},
    {absl::StatusCode::kResourceExhausted, "busy", 429},
    {absl::StatusCode::kUnimplemented, "unsupported", 501},
    {absl::StatusCode::kUnavailable, "unavailable", 503},
    {absl::StatusCode::kDeadlineExceeded, "timed_out", 503},
}};

const ErrorKind& kind_of(const absl::Status& error) {
  for (const ErrorKind& kind : kErrorKinds) {
    if (kind.code == error.code()) return kind;
  }
  return kErrorKinds.front();
}

std::optional<absl::Status> error_in(const Response& response) {
  const nlohmann::json flat = nlohmann::json::parse(response.body, nullptr, false).flatten();
  if (flat.contains("/error/code") && flat.contains("/error/message") && flat["/error/message"].is_string()) {
    for (const ErrorKind& kind : kErrorKinds) {
      if (flat["/error/code"] == kind.name)
        return absl::Status(kind.code, flat["/error/message"].get<std::string>());
    }
  }
  return std::nullopt;
}

// RFC 9112, section 3.2.2: a target may be a whole URL, as proxies send it.
std::string_view without_scheme_and_host(std::string_view target) {
  for (const std::string_view scheme : {"http://", "https://"}) {
    if (absl::AsciiStrToLower(std::string(target.substr(0, scheme.size()))) == scheme)
      return target.substr(std::min(target.find_first_of("/?", scheme.size()), target.size()));
  }
  return target;
}

}  // namespace

std::optional<std::string> find(const Fields& fields, std::string_view name) {
  const auto found = fields.find(name);
  return found == fields.end() ? std::nullopt : std::optional(found->second);
}

absl::Status expired_error(const std::string& message) { return absl::CancelledError(message); }

absl::Status check_parameters(const Request& request, std::span<const std::string_view> known) {
  for (const auto& [name, value] : request.query) {
    if (std::ranges::count(known, name) > 0) continue;
    return absl::InvalidArgumentError(fmt::format("this call has no parameter {}; it takes {}{}",
                                                  excerpt(name), known.empty() ? "none" : "",
                                                  fmt::join(known, ", ")));
  }
  return absl::OkStatus();
}

Response error_response(const absl::Status& error) { return error_response(kind_of(error).status, error); }

Response error_response(int status, const absl::Status& error) {
  const nlohmann::json body{
      {"error", {{"code", kind_of(error).name}, {"message", std::string(error.message())}}}};
  // Messages quote their input, which need not be UTF-8.
  Response response{.status = status,
                    .body = body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n"};
  if (status == 401) response.headers["www-authenticate"] = "Bearer";
  if (status == 429 || status == 503) response.headers["retry-after"] = "1";
  return response;
}

absl::Status status_of(const Response& response) {
  if (response.status / 100 == 2) return absl::OkStatus();
  if (auto error = error_in(response)) return *std::move(error);
  return {response.status >= 502 ? absl::StatusCode::kUnavailable : absl::StatusCode::kUnknown,
          fmt::format("the server answered HTTP {}", response.status)};
}

bool is_own_error(const Response& response) {
  return response.status >= 400 && error_in(response) &&
         (response.status != 503 || response.headers.contains("retry-after"));
}

void give_key_back(const std::string& key, bool in_body, Response& response) {
  if (key.empty() || !response.headers.try_emplace("idempotency-key", key).second) return;
  if (!in_body || (response.status < 400 && !response.body.starts_with(R"({"ok")"))) return;
  nlohmann::json body = nlohmann::json::parse(response.body, nullptr, false);
  if (!body.is_object()) return;
  body["idempotency_key"] = key;
  response.body = body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

bool gives_key_back(const std::string& key, const Response& response) {
  if (find(response.headers, "idempotency-key") == key) return true;
  const nlohmann::json body = nlohmann::json::parse(response.body, nullptr, false);
  return body.contains("idempotency_key") && body["idempotency_key"] == key;
}

std::string percent_encode(std::string_view text) {
  std::string encoded;
  for (const char c : text) {
    if (absl::ascii_isalnum(c) || c == '-' || c == '_' || c == '.' || c == '~') {
      encoded += c;
    } else {
      encoded += fmt::format("%{:02X}", static_cast<unsigned char>(c));
    }
  }
  return encoded;
}

std::optional<std::string> percent_decode(std::string_view text) {
  std::string decoded;
  for (std::size_t i = 0; i < text.size(); ++i) {
    if (text[i] != '%') {
      decoded += text[i];
      continue;
    }
    const std::string digits(text.substr(i + 1, 2));
    if (digits.size() != 2 || !absl::ascii_isxdigit(digits[0]) || !absl::ascii_isxdigit(digits[1])) {
      return std::nullopt;
    }
    decoded += absl::HexStringToBytes(digits);
    i += 2;
  }
  return decoded;
}

std::string target_of(const Request& request) {
  std::string target = request.path;
  char separator = '?';
  for (const auto& [name, value] : request.query) {
    target += fmt::format("{}{}={}", separator, percent_encode(name), percent_encode(value));
    separator = '&';
  }
  return target;
}

absl::Status parse_target(std::string_view target, Request& request) {
  target = without_scheme_and_host(target);
  const std::size_t mark = target.find('?');
  request.path = target.substr(0, mark);
  if (request.path.empty()) request.path = "/";
  if (mark == std::string_view::npos) return absl::OkStatus();
  const std::string query = absl::StrReplaceAll(std::string(target.substr(mark + 1)), {{"+", " "}});
  for (const auto field : absl::StrSplit(query, '&', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(field, absl::MaxSplits('=', 1));
    const auto name = percent_decode(parts.first);
    const auto value = percent_decode(parts.second);
    if (!name || !value) return absl::InvalidArgumentError("the query has a malformed % escape");
    if (!request.query.emplace(*name, *value).second) {
      return absl::InvalidArgumentError(fmt::format("{}: given twice in the query", *name));
    }
  }
  return absl::OkStatus();
}

}  // namespace tidegate::http
