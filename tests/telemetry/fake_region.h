#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <set>
#include <vector>

#include "support/scratch_dir.h"
#include "telemetry/hub.h"
#include "telemetry/recorder.h"

namespace tidegate::telemetry {

// Recorders and hubs on a made-up network and clock, with their databases in memory unless told.
class FakeRegion {
 public:
  static constexpr Second kStart = 1'800'000'000;  // The start of an interval.

  FakeRegion(std::uint16_t servers, std::uint16_t replicas, std::uint64_t seed = 1, bool on_files = false);

  void run(Duration span);
  [[nodiscard]] Second now() const { return kStart + now_.time_since_epoch() / 1s; }

  void start(NodeId id);
  void kill(NodeId id);
  void stop(NodeId server);
  void drain(NodeId server);  // It runs on, and forwards nothing.
  void wipe(NodeId id);       // And leaves it down.
  void take_disk(NodeId id, FakeRegion& from) { nodes_.at(id).disk = std::move(from.nodes_.at(id).disk); }
  void save_disk(NodeId id);
  void rewind(NodeId id);     // To the disk that was saved, and leaves it down.
  void cut_power(NodeId id);  // It loses all that SQLite has not flushed, and is left down. Needs `on_files`.
  [[nodiscard]] Database& disk(NodeId id) { return *nodes_.at(id).disk; }
  void pause(NodeId id, bool paused) { nodes_.at(id).paused = paused; }
  void keep_busy(NodeId id, bool busy) { nodes_.at(id).busy = busy; }  // It has no spare time.
  void tell_of_pause(NodeId server);  // As its lease does, with a sample of the traffic so far.
  void cut_off(NodeId id, bool cut) { nodes_.at(id).cut_off = cut; }
  void cut_link(NodeId one, NodeId other, bool cut);
  void fill_disk(NodeId id, bool full);
  void step_wall_clock(NodeId id, Duration step) { nodes_.at(id).wall_error += step; }
  void set_synchronised(NodeId replica, bool is_synchronised) {
    nodes_.at(replica).is_synchronised = is_synchronised;
  }
  void step_monotonic_clock(NodeId id, Duration step) { nodes_.at(id).origin += step; }
  void set_level(Level level);
  void set_id(consensus::RegionId id);
  [[nodiscard]] consensus::RegionId id() const { return id_; }  // At first it follows from the seed.
  void set_witness(NodeId server, consensus::RegionId id) { nodes_.at(server).witness = id; }
  void list_server(NodeId server);  // In the roster.
  void add_server(NodeId server);   // And starts it.
  void remove_server(NodeId server);
  void set_roster_version(std::uint64_t version);
  [[nodiscard]] std::uint64_t roster_version() const { return region_.roster_version; }
  void add_replica(NodeId replica);
  void move_replica(NodeId replica, const std::string& host);  // At first that is the seed.
  void move_servers(const std::string& host);                  // The same.
  void remove_replica(NodeId replica);
  void freeze_region(NodeId id, bool frozen);  // It learns of no change meanwhile, through restarts too.
  // It takes its frozen region for the newest, as when all replicas go back together.
  void mislead(NodeId replica) { nodes_.at(replica).is_misled = true; }
  void watch_sends(std::function<void(NodeId from)> watch) { watch_ = std::move(watch); }
  void limit_spares(std::int64_t bytes) { most_spare_bytes_ = bytes; }  // From each replica's next start.
  void set_loss(double loss) { loss_ = loss; }

  // Every second, the server sees this line from now on.
  void offer(NodeId server, const Line& line) { nodes_.at(server).traffic[line.key] = line; }
  void offer(NodeId server, const Talker& talker) { nodes_.at(server).talkers.push_back(talker); }
  void offer_ceiling(NodeId server, const Line& line) { nodes_.at(server).ceilings.push_back(line); }
  void set_condition(NodeId server, Condition condition) { nodes_.at(server).condition = condition; }
  void set_incomplete(NodeId server, bool incomplete) { nodes_.at(server).incomplete = incomplete; }
  void note_packet(NodeId server, bool unpoliced);  // It handles one now, even if it is paused.
  void stop_traffic();
  void stop_traffic(NodeId server);  // With its talkers and ceilings.
  [[nodiscard]] std::uint64_t forwarded(Key key) { return forwarded_[key]; }

  [[nodiscard]] bool is_up(NodeId id) const { return nodes_.at(id).hub || nodes_.at(id).recorder; }
  [[nodiscard]] Hub& hub(std::uint16_t replica) { return *nodes_.at(allocator_id(replica)).hub; }
  [[nodiscard]] Recorder& recorder(NodeId server) { return *nodes_.at(server).recorder; }
  [[nodiscard]] Instant time_at(NodeId id) const { return local(nodes_.at(id)); }
  [[nodiscard]] Second clock_of(NodeId id);
  [[nodiscard]] bool knows_time(NodeId server) { return nodes_.at(server).recorder->clock().is_set(); }
  void name(const NamedGroup& group);

  [[nodiscard]] absl::StatusOr<UsagePage> usage(std::uint16_t replica, const UsageSubject& subject,
                                                Span span = {kStart - 86400, kStart + 7 * 86400});
  [[nodiscard]] Explanation explain(std::uint16_t replica, Serial serial, Span span);
  [[nodiscard]] wire::Answer::Holder holder(std::uint16_t replica, const wire::Question::Holder& question);
  [[nodiscard]] ForeignUsageReport foreign_usage();
  ForeignUsageReport adopt(consensus::RegionId region) { return decide(region, /*discard=*/false); }
  ForeignUsageReport discard(consensus::RegionId region) { return decide(region, /*discard=*/true); }
  [[nodiscard]] Busiest busiest(std::uint16_t replica);
  [[nodiscard]] RatePage rates(std::uint16_t replica, const RateQuery& query,
                               std::optional<Second> second = {});
  [[nodiscard]] Rates losing_caps(Second second);

  [[nodiscard]] std::uint64_t bytes_sent() const { return bytes_sent_; }
  [[nodiscard]] int complaints() const { return complaints_; }

 private:
  struct Node : Outbox {
    FakeRegion* region = nullptr;
    NodeId id;
    Duration origin{};  // Of its monotonic clock.
    Duration wall_error{};
    bool paused = false;
    bool busy = false;
    bool drained = false;
    bool cut_off = false;
    bool incomplete = false;
    bool is_misled = false;
    bool is_synchronised = false;
    Instant next_look{};
    Instant last_packet = kLongAgo;
    bool unpoliced = false;
    std::optional<Region> frozen_region;
    consensus::RegionId witness = consensus::kUnknownRegion;  // In its witness record.
    std::map<Key, Line> traffic;
    std::vector<Talker> talkers;
    std::vector<Line> ceilings;
    Condition condition;
    std::filesystem::path file;
    std::unique_ptr<Database> disk;
    std::optional<Recorder> recorder;
    std::optional<Hub> hub;

    void send(NodeId to, const wire::Envelope& message) override;
  };
  struct Delivery {
    NodeId from;
    NodeId to;
    wire::TelemetryMessage message;
  };

  [[nodiscard]] Instant local(const Node& node) const { return now_ + node.origin; }
  [[nodiscard]] Instant next_event(const Node& node) const;
  void drive(Node& node);
  void look(Node& replica);
  void use_spare_time(Node& node);
  void deliver(const Delivery& delivery);
  [[nodiscard]] Sample take_sample(Node& node, bool stopping);
  void sample(Node& node, bool stopping);
  [[nodiscard]] RosterEntry entry_of(NodeId server) const;
  void spread_region();
  ForeignUsageReport decide(consensus::RegionId region, bool discard);
  void open_file(Node& node, std::optional<std::filesystem::path> original);

  template <typename Result, typename Call>
  absl::StatusOr<Result> await(std::uint16_t replica, Call call, Duration patience = 1s);

  bool on_files_;
  ScratchDir images_;
  std::mt19937_64 random_;
  std::string servers_host_;
  Instant now_{};
  Region region_;
  consensus::RegionId id_;
  std::map<NodeId, Node> nodes_;
  std::set<std::pair<NodeId, NodeId>> cut_links_;
  std::multimap<Instant, Delivery> in_flight_;
  std::map<Key, std::uint64_t> forwarded_;
  std::function<void(NodeId)> watch_;
  double loss_ = 0;
  std::int64_t most_spare_bytes_ = kMostSpareBytes;
  std::uint64_t bytes_sent_ = 0;
  int complaints_ = 0;
};

// All of it forwarded, under a cap of 80 Mbps.
[[nodiscard]] inline Line passing(Key key, std::uint64_t bytes) {
  return {.key = key, .offered = bytes, .forwarded = bytes, .slice_ppm = 250'000, .cap = Rate{80'000'000}};
}

}  // namespace tidegate::telemetry
