#pragma once

#include <functional>
#include <string>
#include <vector>

#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "base/check.h"
#include "consensus/state_machine.h"

namespace tidegate::consensus {

// Remembers its commands, and answers each with its place in the list. Three of them change the region:
// `create REPLICAS SERVERS`, `next REPLICAS` and `finish REPLICAS`, where REPLICAS has one digit for each.
class ListMachine final : public StateMachine {
 public:
  using Observer = std::function<void(std::size_t position, const std::string& command)>;

  explicit ListMachine(Observer observer = [](std::size_t, const std::string&) {})
      : observer_(std::move(observer)) {}

  [[nodiscard]] const std::vector<std::string>& commands() const { return commands_; }
  [[nodiscard]] const Region& region() const override { return region_; }

  std::string apply(std::string_view command) override {
    observer_(commands_.size(), std::string(command));
    commands_.emplace_back(command);
    change_region(commands_.back());
    return std::to_string(commands_.size() - 1);
  }

  // A command that starts with `#heavy` is prepared on another thread, and leaves work for several turns.
  [[nodiscard]] Application begin(std::string_view command) override {
    check(settled(), "a command begins only once the last has settled");
    if (!command.starts_with("#heavy")) return StateMachine::begin(command);
    const auto prepared = std::make_shared<bool>(false);
    return {.prepare = [prepared] { *prepared = true; },
            .finish =
                [this, prepared, command, place = commands_.size()] {
                  check(*prepared && place == commands_.size(),
                        "a command is finished on the state that it was prepared for");
                  unsettled_ = 100'000;
                  return apply(command);
                }};
  }
  [[nodiscard]] bool settled() const override { return unsettled_ == 0; }
  std::size_t settle(std::size_t most) override {
    most = std::min(most, unsettled_);
    unsettled_ -= most;
    return most;
  }

  [[nodiscard]] std::unique_ptr<Image> capture() override { return std::make_unique<List>(commands_); }

  [[nodiscard]] absl::StatusOr<std::unique_ptr<Decoded>> decode(std::string_view bytes) const override {
    return std::make_unique<List>(absl::StrSplit(std::string(bytes), '\n', absl::SkipEmpty()));
  }

  void restore(Decoded& state) override {
    commands_.clear();
    region_ = {};
    for (const std::string& command : dynamic_cast<List&>(state).commands) apply(command);
  }

  [[nodiscard]] std::string finish_replica_change() const override {
    return "finish " + digits(region_.next_replicas);
  }

  [[nodiscard]] static std::string digits(const std::vector<ReplicaEntry>& replicas) {
    std::string text;
    for (const ReplicaEntry& replica : replicas) text += std::to_string(replica.id.index);
    return text;
  }

 private:
  struct List final : Image, Decoded {
    explicit List(std::vector<std::string> all) : commands(std::move(all)) {}
    [[nodiscard]] std::string serialize() const override { return absl::StrJoin(commands, "\n"); }
    std::vector<std::string> commands;
  };

  static std::vector<ReplicaEntry> replicas_of(const std::string& text) {
    std::vector<ReplicaEntry> replicas;
    for (const char digit : text) replicas.push_back({allocator_id(static_cast<std::uint16_t>(digit - '0'))});
    return replicas;
  }

  void change_region(const std::string& command) {
    if (command.starts_with('#')) return;
    const std::vector<std::string> words = absl::StrSplit(command, ' ');
    if (words[0] == "create") {
      region_.replicas = replicas_of(words[1]);
      for (int i = 0; i < std::stoi(words[2]); ++i)
        region_.servers.push_back({server_id(static_cast<std::uint16_t>(i))});
    } else if (words[0] == "next") {
      region_.next_replicas = replicas_of(words[1]);
    } else if (words[0] == "finish" && words[1] == digits(region_.next_replicas)) {
      region_.replicas = std::exchange(region_.next_replicas, {});
    }
  }

  Observer observer_;
  std::vector<std::string> commands_;
  Region region_;
  std::size_t unsettled_ = 0;
};

}  // namespace tidegate::consensus
