#include "config/events/event_log.h"

#include <gtest/gtest.h>

#include "config/commands.h"
#include "config/events/change_events.h"
#include "wire/image.pb.h"

namespace tidegate::test {
namespace {

wire::Command cap_fills(const ConfigMachine& machine, std::uint64_t key) {
  wire::Observations report;
  report.set_after(machine.events().observed());
  report.add_events()->mutable_condition()->set_subject(key);
  wire::Command command;
  command.set_observations(report.SerializeAsString());
  return command;
}

std::vector<std::pair<EventPosition, std::string>> events_after(EventPosition position,
                                                                const ConfigMachine& machine) {
  std::vector<std::pair<EventPosition, std::string>> events;
  for (const EventLog::Entry* entry : machine.events().after(position, SIZE_MAX))
    events.emplace_back(entry->position, entry->bytes);
  return events;
}

wire::GroupEvent last_change(const ConfigMachine& machine) {
  return machine.events().after(machine.events().before_last(1), 1).at(0)->event().group_change();
}

TEST(EventLog, HasOneEventForAChangeAndNoneForARepeatOrARefusal) {
  const auto machine = created_machine();
  const EventPosition start = machine->events().newest();
  for (int repeat = 0; repeat < 2; ++repeat)
    std::ignore = machine->execute(batch({put("a", "10.0.0.1")}, "key"));
  std::ignore = machine->execute(batch({put("b", "10.0.0.1")}));
  EXPECT_EQ(machine->events().count_after(start), 1);
  EXPECT_EQ(last_change(*machine).added(), packed("10.0.0.1"));
  EXPECT_FALSE(last_change(*machine).truncated());

  std::ignore = machine->execute(batch({put_scattered("c", 2 * kMostListedInEvent, 1)}));
  EXPECT_TRUE(last_change(*machine).truncated());
}

TEST(EventLog, ObservationsTakeNoVersionAndSurviveASnapshot) {
  const auto machine = created_machine();
  const ConfigVersion version = machine->version();
  machine->apply(cap_fills(*machine, 2).SerializeAsString());
  EXPECT_EQ(machine->version(), version);

  ConfigMachine copy;
  restore_from(*machine, copy);
  copy.apply(cap_fills(copy, 2).SerializeAsString());
  EXPECT_EQ(events_after({}, copy).size(), 2);
  EXPECT_EQ(events_after({}, copy), events_after({}, *machine));
}

TEST(EventLog, AReplicaWithAnEarlierReleasesSnapshotUsesTheSamePositions) {
  const auto machine = created_machine();
  std::ignore = machine->execute(batch({put("a", "10.0.0.1"), put("b", "10.0.0.2")}));
  wire::ConfigImage image;
  ASSERT_TRUE(image.ParseFromString(machine->capture()->serialize()));
  image.clear_events();
  ConfigMachine upgraded;
  upgraded.restore(*upgraded.decode(image.SerializeAsString()).value());

  const EventPosition start = machine->events().newest();
  for (ConfigMachine* replica : {machine.get(), &upgraded}) {
    std::ignore = replica->execute(cap_fills(*replica, 2));
    std::ignore = replica->execute(batch({erase("a")}));
  }
  EXPECT_EQ(events_after({}, upgraded).size(), 2);
  EXPECT_EQ(events_after({}, upgraded), events_after(start, *machine));
}

TEST(EventLog, SaysHowFarItHasForgottenWhenFullOfEventsOrOfBytes) {
  for (const std::size_t summary_bytes : {1, 5000}) {
    wire::Event event;
    event.set_summary(std::string(summary_bytes, 'x'));
    const std::size_t kept = std::min(EventLog::kMostEvents, EventLog::kMostBytes / event.ByteSizeLong());
    EventLog log;
    for (std::uint64_t version = 1; version <= kept + 7; ++version) log.add_change(version, event);
    const EventLog loaded = EventLog::load(log.save(), kept + 7).value();
    EXPECT_EQ(loaded.forgotten(), (EventPosition{7, 1}));
    EXPECT_EQ(loaded.count_after({}), kept);
    EXPECT_EQ(log.after({kept, 1}, 1).at(0)->position, (EventPosition{kept + 1, 1}));
  }
}

}  // namespace
}  // namespace tidegate::test
