#include "wire/schema.h"

#include <fmt/core.h>
#include <google/protobuf/io/coded_stream.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/check.h"
#include "wire/descriptor.pb.h"
#include "wire/levels.h"

namespace tidegate {
namespace {

using google::protobuf::io::CodedInputStream;
using namespace std::string_view_literals;

constexpr std::string_view kDescriptors =
#include "wire/descriptors.inc"
    ;

// A message or an enum.
struct Type {
  struct Member {
    bool is_known = false;
    const Type* type = nullptr;  // Null for a scalar, and for an enum's value.
  };

  void add(std::uint32_t number, const Type* type = nullptr) {
    members.resize(std::max<std::size_t>(members.size(), number + 1));
    members[number] = {true, type};
  }
  [[nodiscard]] bool knows(std::uint64_t number) const {
    return number < members.size() && members[number].is_known;
  }

  std::string name;
  bool is_enum = false;
  std::vector<Member> members;  // By number.
};

using Types = std::map<std::string, Type>;  // By full name.

// `scope` is a file or a message.
void add_types(const auto& scope, const std::string& prefix, Types& types) {
  for (const descriptor::Enum& listed : scope.enums()) {
    Type& type = types[prefix + listed.name()] = {.name = listed.name(), .is_enum = true};
    for (const auto& value : listed.values()) type.add(value.number());
  }
  for (const descriptor::Message& message : scope.messages()) {
    Type& type = types[prefix + message.name()] = {.name = message.name()};
    for (const auto& field : message.fields())
      type.add(field.number(), field.type_name().empty() ? nullptr : &types[field.type_name()]);
    for (const auto& range : message.reserved_ranges()) {
      for (std::uint32_t number = range.start(); number < range.end(); ++number) type.add(number);
    }
    add_types(message, prefix + message.name() + ".", types);
  }
}

Types read_types() {
  descriptor::Files files;
  check(files.ParseFromString(std::string(kDescriptors)), "protoc's description of the messages parses");
  Types types;
  for (const descriptor::File& file : files.files()) add_types(file, "." + file.package() + ".", types);
  return types;
}

enum WireType : std::uint8_t { kVarint = 0, kFixed64 = 1, kDelimited = 2, kFixed32 = 5 };

std::optional<std::string> find_unknown(const Type& type, CodedInputStream& bytes) {
  while (const std::uint32_t tag = bytes.ReadTag()) {
    const std::uint32_t number = tag >> 3U;
    const std::uint32_t wire_type = tag & 7U;
    if (!type.knows(number)) return fmt::format("field {} of {}", number, type.name);
    const Type* const inner = type.members[number].type;
    if (wire_type == kVarint) {
      std::uint64_t value = 0;
      if (!bytes.ReadVarint64(&value)) break;
      if (inner != nullptr && inner->is_enum && !inner->knows(value))
        return fmt::format("value {} of {}", value, inner->name);
      continue;
    }
    int length = wire_type == kFixed64 ? 8 : 4;
    if (wire_type == kDelimited && !bytes.ReadVarintSizeAsInt(&length)) break;
    if (wire_type != kDelimited || inner == nullptr || inner->is_enum) {
      if (!bytes.Skip(length)) break;
      continue;
    }
    const auto [outer_limit, depth_left] = bytes.IncrementRecursionDepthAndPushLimit(length);
    if (depth_left < 0) break;
    if (std::optional<std::string> unknown = find_unknown(*inner, bytes)) return unknown;
    if (!bytes.DecrementRecursionDepthAndPopLimit(outer_limit)) break;
  }
  return std::nullopt;
}

}  // namespace

absl::Status check_level_known(std::string_view subject, Level level) {
  if (level <= newest_level()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("{} is at level {}, and this program knows no level above {}; run a newer release", subject,
                  level, newest_level()));
}

absl::Status check_all_known(std::string_view type, std::string_view bytes) {
  static const Types& types = *new Types(read_types());  // Other threads may outlast the statics.
  CodedInputStream stream(reinterpret_cast<const std::uint8_t*>(bytes.data()),
                          static_cast<int>(bytes.size()));
  const auto unknown = find_unknown(types.at(fmt::format(".tidegate.wire.{}", type)), stream);
  if (!unknown) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "it has {}, which this program does not know; run the newer release that wrote it", *unknown));
}

}  // namespace tidegate
