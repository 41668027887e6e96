#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

// A stored message starts with a checksum of the rest, written as a field that no message defines.
namespace tidegate::telemetry {

[[nodiscard]] std::uint32_t checksum_of(std::string_view bytes);

[[nodiscard]] std::string seal(const std::string& serialized);
[[nodiscard]] bool is_sealed(std::string_view stored);

// The serialized message, or nothing if it is damaged. One that an earlier release stored is taken on trust.
[[nodiscard]] std::optional<std::string_view> sealed_body(std::string_view stored);

// Nothing if it is damaged.
template <typename Message>
[[nodiscard]] std::optional<Message> unseal(const std::string& stored) {
  Message message;
  const std::optional<std::string_view> body = sealed_body(stored);
  if (!body || !message.ParseFromArray(body->data(), static_cast<int>(body->size()))) return std::nullopt;
  return message;
}

}  // namespace tidegate::telemetry
