#include "daemon/standby/predecessor.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#include "base/status.h"
#include "lease/terms.h"
#include "net/clock.h"
#include "net/local_address.h"
#include "net/socket.h"
#include "store/snapshot_file.h"

namespace tidegate::standby {
namespace {

constexpr Duration kLeasePatience = 5s;
constexpr Duration kReadyGap = 500ms;
constexpr Duration kExitPoll = 20ms;

// A thread that is killed on another processor is interrupted long before this, if that processor runs at
// all.
constexpr Duration kKillTime = 2ms;

// A port that is in use will do if it may be the old process's, which is `held`.
absl::Status check_bound(const absl::StatusOr<Fd>& socket, const Endpoint& wanted, const Endpoint* held) {
  if (socket.ok() || socket.status().code() != absl::ErrnoToStatusCode(EADDRINUSE)) return socket.status();
  const bool may_be_held =
      held == nullptr || (held->port() == wanted.port() &&
                          (held->is_wildcard() || wanted.is_wildcard() || held->has_host_of(wanted)));
  return may_be_held ? absl::OkStatus() : socket.status();
}

bool is_bound_to(const Fd& socket, const std::string& address) {
  const absl::StatusOr<Endpoint> wanted = Endpoint::resolve(address);
  return wanted.ok() && *wanted == Endpoint::of_socket(socket.get());
}

const char* fate_of(ThreadState state) {
  if (state == ThreadState::kDying) return "has died";
  if (state == ThreadState::kStopped) return "was stopped by a signal, and is killed";
  return state == ThreadState::kBlocked ? "hangs, and is killed" : "makes no progress, and is killed";
}

}  // namespace

Predecessor::Predecessor(const std::filesystem::path& directory, const Service& service)
    : service_(service), directory_(directory), line_(call_line(directory)) {
  if (service.is_standby()) write(line_, {.kind = Header::kStandsBy});
  write(line_, {.kind = Header::kEstate});  // The old process may fail while this one loads its programs.
}

bool Predecessor::has_hung_up() const {
  pollfd state{.fd = line_.get()};
  return poll(&state, 1, 0) > 0;
}

// The old process asks for the same changes, and passes them on. So only a repeat is worth the allocators'
// time.
void Predecessor::send(NodeId to, const wire::Envelope& message) {
  const wire::DeltaRequest& request = message.feed().delta_request();
  const std::pair wanted{request.after(), request.piece()};
  if (estate_ && message.feed().has_delta_request() && std::exchange(last_request_, wanted) != wanted &&
      request.after() + 1 >= estate_->estate.version)
    return;
  write_feed(line_, to, message);
}

void Predecessor::take(Message& message, const RegionFile& file, const RegionFile::Server& entry,
                       ServerHost& host) {
  const Header::Kind kind = message.header.kind;
  if (kind == Header::kOtherRelease)
    refusal_ =
        absl::FailedPreconditionError("the running server speaks another control protocol: stop it first");
  if (kind == Header::kKeyProof && !open_frame(host.keys(), entry.id, message.body)) {
    refusal_ = absl::FailedPreconditionError(file.key_file.string() +
                                             " does not match the running server's cluster keys");
  }
  if (const std::size_t space = message.body.find(' '); kind == Header::kAddresses) {
    const auto control = Endpoint::parse(message.body.substr(0, space));
    const auto health = Endpoint::parse(message.body.substr(space + 1));
    if (control.ok() && health.ok()) addresses_ = {*control, *health};
  }
  if (kind == Header::kHoldOn) gives_up_at_ = local_now() + kLeasePatience;
  if (kind == Header::kGoAhead) gives_up_at_ = kNever;
  if (kind == Header::kEstate && message.descriptors.size() >= kReminders &&
      is_bound_to(message.descriptors[kControlListener], entry.control) &&
      is_bound_to(message.descriptors[kHealthListener], entry.health)) {
    estate_ = SharedEstate(std::move(message.descriptors[kEstateFile]));
    if (estate_) belongings_ = std::move(message.descriptors);
    belongings_.resize(kBelongings);
    second_control_ = entry.second_control;
  }
  is_fed_ |= message.envelope.has_feed();
  if (message.envelope.has_feed() && host.node().admits(local_now(), message.node(), message.envelope))
    host.node().receive(local_now(), message.node(), message.envelope);
}

absl::StatusOr<bool> Predecessor::outlast(const RegionFile& file, const RegionFile::Server& entry,
                                          ServerHost& host, Process& process, DataPlane& plane) {
  TIDEGATE_TRY(host.stand_by(file, *this));
  ServerNode& node = host.node();
  if (!service_.is_standby()) spdlog::info("it is running already: loading the table, to take over");
  // The answers come before any of the table.
  write(line_, {.kind = Header::kKeyProof}, seal_frame(host.keys(), entry.id, entry.id, {}));
  const auto read = [&] {
    bool has_read = false;
    is_there_ = read_one(line_, [&](Message& message) {
      has_read = true;
      take(message, file, entry, host);
    });
    return has_read;
  };
  host.loop().watch(line_, EventLoop::Lane::kUrgent, read);

  bool is_ready = false;
  bool has_ended = false;
  Instant next_word = kLongAgo;
  while (!has_ended && refusal_.ok() && node.failure().ok() && (has_asked_ || !process.stop_requested())) {
    host.loop().run_once(std::min(node.next_deadline(), local_now() + Vigil::kLookGap));
    const Instant now = local_now();
    has_ended = is_cut_short(now) || !is_there_;
    if (has_ended) break;
    if (estate_ && !file.allocators.empty())
      node.hear_of(now, file.allocators.front().id, estate_->estate.version);
    host.idle(now);
    if (!service_.is_standby()) process.show_life(now);
    if (!service_.is_standby() && !has_asked_ && !(file.trial && is_fed_) && now >= gives_up_at_) {
      refusal_ = absl::UnavailableError(
          "the running server forwards without a lease, so a reload would stop its traffic: reload it once "
          "it has one, or stop and start it");
    }
    // A node that is still preparing its caps is due again at once.
    if (has_asked_ || node.status(now).applied_version == 0 || node.next_deadline() <= now ||
        !plane.prepare())
      continue;
    if (!is_ready && estate_ && plane.find_earlier(estate_->data_plane)) {
      std::ignore = read_will_from(plane);  // So that its memory is mapped when time counts.
      is_ready = true;
    }
    if (is_ready && service_.is_standby() && now >= next_word) {
      write(line_, {.kind = Header::kIsReady});
      next_word = now + kReadyGap;
    }
    if (!service_.is_standby()) refusal_.Update(ask_to_stop(file, entry, node.region()));
  }
  host.loop().forget(line_);
  TIDEGATE_TRY(refusal_);
  TIDEGATE_TRY(node.failure());
  if (!has_ended || (service_.is_standby() && (!estate_ || estate_->stops_in_order))) return false;
  if (estate_ && estate_->stops_in_order) {
    estate_ = {};
    if (has_asked_) health_ = std::move(belongings_[kHealthListener]);
    belongings_.clear();
  }
  // It has passed on every change that it had applied.
  while (is_there_ && read()) {
  }
  return true;
}

absl::Status Predecessor::ask_to_stop(const RegionFile& file, const RegionFile::Server& entry,
                                      const Region& region) {
  TIDEGATE_TRY(check_ports(entry, region));
  // On trial, this process needs only the table.
  if (gives_up_at_ != kNever && !(file.trial && is_fed_)) return absl::OkStatus();
  service_.become_main();
  was_ready_ = estate_ && estate_->estate.is_ready;
  has_asked_ = write(line_, {.kind = Header::kStop});
  return absl::OkStatus();
}

absl::Status Predecessor::check_ports(const RegionFile::Server& entry, const Region& region) const {
  TIDEGATE_ASSIGN(const Endpoint control, Endpoint::resolve(entry.control));
  TIDEGATE_ASSIGN(const Endpoint health, Endpoint::resolve(entry.health));
  const bool is_ahead =
      entry.second_control && has_lost_address(control) != has_lost_address(*entry.second_control);
  const PortUse use = is_ahead ? PortUse::kAhead : PortUse::kExclusive;
  if (const auto& second = entry.second_control) {
    const bool is_held = std::ranges::any_of(belongings_, [&](const Fd& socket) {
      return socket && Endpoint::of_socket(socket.get()) == *second;
    });
    if (!is_held)
      TIDEGATE_TRY(estate_ ? bind_udp(*second, use).status()
                           : check_bound(bind_udp(*second, use), *second, nullptr));
  }
  const absl::StatusOr<Fd> streams = listen_tcp(control, use);
  TIDEGATE_TRY(check_bound(streams, control, addresses_ ? &addresses_->control : nullptr));
  TIDEGATE_TRY(check_bound(bind_udp(control, use), control, addresses_ ? &addresses_->control : nullptr));
  TIDEGATE_TRY(check_bound(listen_tcp(health), health, addresses_ ? &addresses_->health : nullptr));
  const auto listed = std::ranges::find(region.servers, entry.id, &RosterEntry::id);
  if (!streams.ok() || (listed != region.servers.end() && listed->address == control.to_string()))
    return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("control: {} is neither the running server's address nor the roster's. To move the server, "
                  "stop it first",
                  entry.control));
}

// Returns true once the old process runs no more, and has not stopped in order. One that stands still is
// killed, so that it never wakes to write its lanes, its disk or a message.
bool Predecessor::is_cut_short(Instant now) {
  if (!estate_ || estate_->stops_in_order || (now < next_look_ && is_there_)) return false;
  next_look_ = now + Vigil::kLookGap / 2;
  const std::optional<ThreadState> state =
      is_there_ ? vigil_.look(now, {estate_->turns, estate_->estate.can_hand_over, estate_->stalls},
                              std::bind_front(&Predecessor::read_state, this))
                : read_state();
  if (vigil_.should_wake()) write(line_, {.kind = Header::kWake});
  if (!state || (state != ThreadState::kDying && !kill())) return false;
  if (state != ThreadState::kDying || !has_asked_) spdlog::warn("the running process {}", fate_of(*state));
  stalls_ = estate_->stalls + (state == ThreadState::kBlocked || state == ThreadState::kRunnable ? 1 : 0);
  return true;
}

ThreadState Predecessor::read_state() const {
  std::array<char, 256> stat{};
  const ssize_t size = pread(belongings_[kThreadStat].get(), stat.data(), stat.size(), 0);
  if (size < 0 && errno != ESRCH) return ThreadState::kRunnable;
  return parse_thread_state({stat.data(), static_cast<std::size_t>(std::max<ssize_t>(size, 0))});
}

bool Predecessor::kill() const {
  if (syscall(SYS_pidfd_send_signal, belongings_[kProcess].get(), SIGKILL, nullptr, 0) != 0)
    return errno == ESRCH;
  for (const Instant end = local_now() + kKillTime; read_state() != ThreadState::kDying && local_now() < end;)
    std::this_thread::sleep_for(kKillTime / 40);
  return true;
}

// Its files and their locks are free only once its memory has been, which can take a second.
void Predecessor::await_disk(const std::stop_token& stop) const {
  pollfd exit{.fd = belongings_[kProcess].get(), .events = POLLIN};
  while (poll(&exit, 1, kExitPoll / 1ms) <= 0 && !stop.stop_requested()) {
  }
  store::sync_directory(directory_).IgnoreError();
}

Instant Predecessor::its_now() const { return estate_->clock_origin + (local_now() - clock_origin()); }

Will Predecessor::read_will_from(DataPlane& plane) const {
  return read_will(its_now(), estate_->estate, std::bind_front(&DataPlane::earlier_bucket, &plane));
}

absl::Status Predecessor::start(const RegionFile& file, ServerHost& host, const Faults* faults) {
  if (!estate_) return host.start(file, faults, {.health = std::move(health_), .was_ready = was_ready_});
  const Estate& estate = estate_->estate;
  const bool has_handover =
      estate.can_hand_over && its_now() < estate.noted_at.load() + kLeaseLength + kGraceLength;
  if (!has_handover) await_disk({});  // Its record of an outage may be half written.
  const std::span sockets = std::span(belongings_).subspan(kControlListener);
  Transport::Sockets control{ControlSockets::pick(sockets, Endpoint::of_socket(sockets[0].get()))};
  if (second_control_) control[1] = ControlSockets::pick(sockets, *second_control_);
  belongings_.resize(kControlListener);
  return host.start(file, faults,
                    {.control = std::move(control),
                     .health = std::move(belongings_[kHealthListener]),
                     .was_ready = estate.is_ready && has_handover,
                     .holds_disk = true});
}

std::jthread Predecessor::inherit(ServerHost& host, DataPlane& plane) {
  if (!estate_) {
    if (const auto usage = plane.take_earlier_usage({})) host.monitor().bill_predecessor(*usage);
    return {};
  }
  if (plane.find_earlier(estate_->data_plane)) {
    plane.fence_earlier();
    Will will = read_will_from(plane);
    // An override would pass what a block that this process has yet to load forbids.
    if (host.node().status(local_now()).applied_version < estate_->estate.version) will.override = {};
    host.inherit(will);
  }
  return std::jthread([this, &host, &plane](const std::stop_token& stop) {
    await_disk(stop);
    if (stop.stop_requested()) return;
    host.loop().post([&host, usage = plane.take_earlier_usage(estate_->recorded)] {
      if (usage) host.monitor().bill_predecessor(*usage);
      host.own_disk();
    });
    estate_ = {};
  });
}

}  // namespace tidegate::standby
