#pragma once

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <map>
#include <memory>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "config/import/import.h"
#include "config/state/machine.h"
#include "config/state/members.h"
#include "wire/levels.h"

// Short ways to write commands.
namespace tidegate::test {

inline constexpr std::uint64_t kMbps = 1'000'000;

inline std::string packed(const std::string& text) {
  std::string bytes;
  for (const auto word : absl::StrSplit(text, ' ', absl::SkipEmpty())) {
    append_member(bytes, parse_member(std::string(word)).value());
  }
  return bytes;
}

inline std::string members_of(const GroupPtr& group) {
  return absl::StrJoin(group->members(), " ",
                       [](std::string* out, const Prefix& p) { *out += to_string(p); });
}

inline wire::GroupSpec spec(const std::string& members, std::uint64_t cap = 100 * kMbps) {
  wire::GroupSpec spec;
  spec.set_ingress_cap(cap);
  spec.set_egress_cap(cap);
  spec.set_members(packed(members));
  return spec;
}

inline wire::GroupChange named(const std::string& name) {
  wire::GroupChange change;
  change.set_name(name);
  return change;
}

inline wire::GroupChange put(const std::string& name, const std::string& members,
                             std::uint64_t cap = 100 * kMbps) {
  wire::GroupChange change = named(name);
  *change.mutable_put() = spec(members, cap);
  return change;
}

inline wire::GroupChange erase(const std::string& name) {
  wire::GroupChange change = named(name);
  change.set_erase(true);
  return change;
}

struct MemberEdit {
  std::string remove;
  std::string add;
  std::string move;
};

inline wire::GroupChange patch(const std::string& name, const MemberEdit& edit) {
  wire::GroupChange change = named(name);
  change.mutable_patch()->set_remove(packed(edit.remove));
  change.mutable_patch()->set_add(packed(edit.add));
  change.mutable_patch()->set_move(packed(edit.move));
  return change;
}

inline wire::GroupChange set_ceiling(const std::string& name, const std::string& member,
                                     std::uint64_t ingress = 10 * kMbps, std::uint64_t egress = 10 * kMbps) {
  wire::GroupChange change = named(name);
  wire::CeilingSpec& ceiling = *change.mutable_patch()->add_set_ceilings();
  ceiling.set_member(packed(member));
  ceiling.set_ingress_cap(ingress);
  ceiling.set_egress_cap(egress);
  return change;
}

inline wire::Command batch(const std::vector<wire::GroupChange>& changes, const std::string& key = "") {
  wire::Command command;
  command.set_idempotency_key(key);
  command.mutable_groups()->mutable_changes()->Add(changes.begin(), changes.end());
  return command;
}

inline Region small_region(Level level = newest_level()) {
  Region region{.level = level};
  for (std::uint16_t i = 0; i < 3; ++i) {
    region.servers.push_back({server_id(i), fmt::format("127.0.0.1:10{}", i)});
    region.replicas.push_back({allocator_id(i), fmt::format("127.0.0.1:20{}", i)});
  }
  return region;
}

inline std::unique_ptr<ConfigMachine> created_machine(Level level = newest_level()) {
  auto machine = std::make_unique<ConfigMachine>();
  machine->apply(create_region_command(small_region(level)).SerializeAsString());
  return machine;
}

// The first message that a server gets if it lacks only the last change.
inline wire::Envelope last_delta(const ConfigMachine& machine) {
  wire::DeltaRequest request;
  request.set_after(machine.version() - 1);
  return machine.deltas().answer(request).front();
}

// A group of IPv6 /125s that do not compress.
inline wire::GroupChange put_scattered(const std::string& name, std::size_t members, std::uint64_t seed) {
  wire::GroupChange change = put(name, "");
  std::mt19937_64 random(seed);
  while (members-- > 0) {
    const std::uint64_t high = random();
    append_member(*change.mutable_put()->mutable_members(), {Address::ipv6(high, random() << 3U), 125});
  }
  return change;
}

// What an update tells enforcement, if the limits of a switch come from `source`.
inline std::map<GroupId, GroupLimits> limits_in(const ConfigUpdate& update, const auto& source) {
  std::map<GroupId, GroupLimits> told;
  update.apply(source, [&](GroupId id, const GroupLimits& limits) { told[id] = limits; });
  return told;
}

inline void restore_from(ConfigMachine& from, ConfigMachine& into) {
  into.restore(*into.decode(from.capture()->serialize()).value());
}

// Groups g0, g1, ... with consecutive single addresses from `first` on.
inline std::vector<ImportRow> many_rows(std::uint32_t groups, std::uint32_t members, std::uint32_t first) {
  std::vector<ImportRow> rows;
  for (std::uint32_t group = 0; group < groups; ++group) {
    rows.push_back({fmt::format("g{}", group), spec("")});
    for (std::uint32_t i = 0; i < members; ++i) {
      append_member(*rows.back().spec.mutable_members(), Prefix::single(Address::ipv4(first++)));
    }
  }
  return rows;
}

inline absl::Status finish(Import import, ConfigMachine& machine) {
  while (!import.done()) import.on_result(machine.execute(import.next_command()));
  return to_status(import.result());
}

// Changes of every kind to a few groups in two small ranges, so that they often collide.
class RandomChanges {
 public:
  explicit RandomChanges(std::uint64_t seed) : random_(seed) {}

  static std::vector<Address> addresses() {
    std::vector<Address> all;
    for (std::uint32_t i = 0; i < 128; ++i) {
      all.insert(all.end(), {Address::ipv4(0x0a000000 + i), Address::ipv6(0x20010db8ULL << 32U, i)});
    }
    return all;
  }

  std::uint64_t below(std::uint64_t bound) { return random_() % bound; }

  wire::Command command() {
    std::vector<wire::GroupChange> changes(1 + below(3) / 2 * below(3));
    for (wire::GroupChange& one : changes) one = change();
    return batch(changes);
  }

  std::vector<ImportRow> rows() {
    std::vector<ImportRow> rows;
    for (int group = 0; group < 12; ++group) {
      if (below(5) == 0) rows.push_back({fmt::format("g{}", group), spec(members(), cap())});
    }
    return rows;
  }

 private:
  std::uint64_t cap() { return (10 + below(3)) * kMbps; }

  std::string members() {
    std::string text;
    for (auto count = 1 + below(2); count > 0; --count) {
      const std::uint64_t host_bits = below(2) * below(5);
      const std::uint64_t host = below(128) >> host_bits << host_bits;
      text += below(2) == 0 ? fmt::format("10.0.0.{}/{} ", host, 32 - host_bits)
                            : fmt::format("2001:db8::{:x}/{} ", host, 128 - host_bits);
    }
    return text;
  }

  wire::GroupChange change() {
    const std::string name = fmt::format("g{}", below(12));
    const std::string some = members();
    const std::uint64_t kind = below(10);
    if (kind < 3) return put(name, some, cap());
    if (kind < 4) return erase(name);
    if (kind < 6) return patch(name, {.remove = some});
    return patch(name, kind < 8 ? MemberEdit{.add = some} : MemberEdit{.move = some});
  }

  std::mt19937_64 random_;
};

}  // namespace tidegate::test
