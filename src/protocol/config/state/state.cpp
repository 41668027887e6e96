#include "config/state/state.h"

#include <fmt/core.h>
#include <google/protobuf/arena.h>

#include <climits>

#include "wire/image.pb.h"

namespace tidegate {
namespace {

constexpr std::uint32_t kImageFormat = 1;
constexpr std::size_t kArenaBlockBytes = std::size_t{8} << 20U;

void append_groups(const GroupSlots& groups, bool staged, std::string& bytes) {
  wire::ConfigImage part;
  wire::GroupImage& image = *part.add_groups();
  image.set_staged(staged);
  for (std::size_t id = 0; id < groups.extent(); ++id) {
    const GroupPtr& group = groups[id];
    if (!group) continue;
    image.set_name(group->name);
    image.set_id(group->id);
    image.set_serial(group->limits.serial);
    image.set_version(group->version);
    *image.mutable_spec() = group->spec();
    image.clear_tokens();
    if (group->tokens) *image.mutable_tokens() = *group->tokens;
    image.clear_ceiling_ids();
    image.clear_ceiling_serials();
    for (const PlacedCeiling& ceiling : group->ceilings) {
      image.add_ceiling_ids(ceiling.id);
      image.add_ceiling_serials(ceiling.serial);
    }
    part.AppendToString(&bytes);
  }
}

void append_departures(const Departures& departures, std::string& bytes) {
  wire::ConfigImage part;
  wire::DepartureImage& image = *part.add_departures();
  for (std::size_t position = departures.oldest(); position < departures.count; ++position) {
    const Departure& departure = *departures[position];
    image.set_name(departure.name);
    image.set_serial(departure.serial);
    image.set_by_import(departure.by_import);
    image.clear_remains();
    if (departure.remains) *image.mutable_remains() = *departure.remains;
    part.AppendToString(&bytes);
  }
}

class StateImage final : public consensus::StateMachine::Image {
 public:
  explicit StateImage(const ConfigState& state)
      : live_(state.customers.live().slots().share()),
        staged_(state.customers.share_staged()),
        departures_(state.customers.departures().share()),
        history_(state.history.share()),
        events_(state.events.share()),
        uploads_(state.uploads) {
    head_.set_format(kImageFormat);
    head_.set_version(state.version);
    head_.set_last_heavy_version(state.last_heavy_version);
    *head_.mutable_region() = to_spec(state.fleet.region);
    head_.set_region_version(state.fleet.version);
    *head_.mutable_customers() = state.customers.save();
  }

  [[nodiscard]] std::string serialize() const override {
    wire::ConfigImage head = head_;
    uploads_.save(head);
    head.set_events(events_.save());
    std::string bytes = head.SerializeAsString();
    append_groups(live_, false, bytes);
    append_groups(staged_, true, bytes);
    append_departures(departures_, bytes);
    wire::ConfigImage part;
    std::string& entry = *part.add_history();
    for (std::size_t position = history_.oldest(); position < history_.count; ++position) {
      entry = *history_[position];
      part.AppendToString(&bytes);
    }
    return bytes;
  }

 private:
  wire::ConfigImage head_;
  GroupSlots live_;
  GroupSlots staged_;
  Departures departures_;
  History::Entries history_;
  EventLog events_;
  Uploads uploads_;
};

std::optional<Refusal> load_group(const wire::GroupImage& image, Rate min_cap, Catalog::Loader& loader) {
  auto group = std::make_shared<Group>(Group{.name = image.name(),
                                             .id = image.id(),
                                             .limits = {.serial = image.serial()},
                                             .version = image.version(),
                                             .tokens = GroupTokens(image.tokens())});
  std::vector<Prefix> cover;
  if (auto refusal = fill_group(image.spec(), min_cap, *group, cover)) return refusal;
  const auto ceilings = static_cast<int>(group->ceilings.size());
  if (image.ceiling_ids_size() != ceilings || image.ceiling_serials_size() != ceilings)
    return Refusal{.field = "ceilings", .message = "not each has a slot", .group = group->name};
  for (int i = 0; i < ceilings; ++i) {
    group->ceilings[i].id = image.ceiling_ids(i);
    group->ceilings[i].serial = image.ceiling_serials(i);
  }
  return loader.add(std::move(group), cover);
}

std::optional<Refusal> load_customers(const wire::ConfigImage& image, ConfigState& state) {
  Catalog live;
  Catalog staged;
  for (Catalog* catalog : {&live, &staged}) {
    Catalog::Loader loader;
    for (const wire::GroupImage& group : image.groups()) {
      if (group.staged() != (catalog == &staged)) continue;
      if (auto refusal = load_group(group, state.fleet.region.min_cap, loader)) return refusal;
    }
    if (auto refusal = std::move(loader).finish(*catalog)) return refusal;
  }
  Departures departures;
  for (const auto& one : image.departures())
    departures.append({one.name(), one.serial(), one.by_import(), Boxed(one.remains())});
  return state.customers.load(image.customers(), std::move(live), std::move(staged), std::move(departures));
}

std::optional<Refusal> load(const wire::ConfigImage& image, ConfigState& state) {
  state.version = image.version();
  state.last_heavy_version = image.last_heavy_version();
  for (const wire::CommandPart& part : image.command_parts()) state.uploads.add(part);
  if (image.has_counts()) state.counts = std::make_shared<wire::BackupCounts>(image.counts());
  if (state.version == 0) return std::nullopt;
  state.fleet = {to_region(image.region()), image.region_version()};
  if (auto refusal = check_region(state.fleet.region)) return refusal;
  if (auto refusal = load_customers(image, state)) return refusal;
  std::optional<EventLog> events = EventLog::load(image.events(), state.version);
  if (!events) return Refusal{.message = "the log of events is malformed"};
  state.events = *std::move(events);
  wire::HistoryEntry entry;
  for (const std::string& bytes : image.history()) {
    if (!entry.ParseFromString(bytes)) return Refusal{.message = "the record of changes is malformed"};
    state.history.append(entry);
  }
  return std::nullopt;
}

}  // namespace

std::unique_ptr<consensus::StateMachine::Image> capture_state(const ConfigState& state) {
  return std::make_unique<StateImage>(state);
}

absl::StatusOr<std::unique_ptr<ConfigState>> decode_state(std::string_view bytes) {
  // In an arena, so that it leaves no holes among the groups when it is freed.
  google::protobuf::ArenaOptions options;
  options.max_block_size = kArenaBlockBytes;
  google::protobuf::Arena arena(options);
  wire::ConfigImage& image = *google::protobuf::Arena::CreateMessage<wire::ConfigImage>(&arena);
  if (bytes.size() > INT_MAX || !image.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return absl::DataLossError("the saved configuration is malformed");
  }
  if (image.format() != kImageFormat) {
    return absl::DataLossError(fmt::format("the saved configuration has format {}, and this version reads {}",
                                           image.format(), kImageFormat));
  }
  auto state = std::make_unique<ConfigState>();
  if (const auto refusal = load(image, *state)) {
    return absl::DataLossError("the saved configuration is inconsistent: " +
                               std::string(to_status(to_result(*refusal)).message()));
  }
  return state;
}

}  // namespace tidegate
