#include "daemon/attach/queue_watch.h"

#include <linux/gen_stats.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>

#include <ranges>
#include <set>

#include "daemon/attach/hook.h"
#include "net/clock.h"
#include "net/netlink.h"
#include "net/socket.h"

namespace tidegate::attach {
namespace {

// A stall that fits between two looks is missed. Each qdisc adds to the gap, so that thousands of them cost
// no more than a few percent of a core.
constexpr Duration kLookGap = 4ms;
constexpr Duration kGapForEachQdisc = 50us;

constexpr Duration kDeviceGap = 1s;
constexpr Duration kFilterGap = 100ms;  // For each device in use, but a look checks only one in so many.
constexpr std::size_t kPlacesForEachCheck = 16;
constexpr Duration kTraceTime = 2s;  // After the last sign of delay or loss.
constexpr Duration kTraceAfterChange = 100ms;
constexpr Duration kTraceIfLateBy = 15ms;

struct Qdisc {
  std::string_view kind;
  QueueSurcharge::Counts counts;
  std::uint32_t drops = 0;
};

Qdisc read_qdisc(std::string_view attributes) {
  using netlink::find_attribute, netlink::value_of;
  const auto counts = value_of<tc_stats>(find_attribute(attributes, TCA_STATS));
  const auto more =
      value_of<gnet_stats_queue>(find_attribute(find_attribute(attributes, TCA_STATS2), TCA_STATS_QUEUE));
  return {netlink::text_of(find_attribute(attributes, TCA_KIND)),
          {counts.bytes, counts.backlog, more.overlimits + more.requeues},
          counts.drops};
}

bool drops_only_newcomers(std::string_view kind) {
  constexpr std::array kKinds = {"bfifo",  "drr",   "ets",        "hfsc", "htb", "mq",
                                 "mqprio", "pfifo", "pfifo_fast", "prio", "tbf"};
  return std::ranges::count(kKinds, kind) > 0;
}

bool has_other_filters(const Exit& exit) {
  const Hook hook{exit.device, Hook::Side::kOutgoing};
  const std::size_t count = hook.count_all().value_or(0);
  return count > 1 || (count == 1 && !hook.own_program());
}

}  // namespace

QueueWatch::QueueWatch(const Program& program, QueueBoard& board)
    : program_(program),
      shared_(*program.shared),
      board_(board),
      probes_(program),
      waits_(program),
      thread_(std::bind_front(&QueueWatch::run, this)) {}

void QueueWatch::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "queues");
  const absl::StatusOr<Fd> changes =
      netlink::subscribe(NETLINK_ROUTE, RTMGRP_LINK | RTMGRP_TC, "the devices");
  if (changes.ok())
    std::ignore = set_option(*changes, SOL_SOCKET, SO_ATTACH_BPF, program_.notice_filter.get());
  std::uint64_t last_notices = 0;
  Instant changed_at = kLongAgo;
  for (Instant devices_due = kLongAgo; !stop.stop_requested();) {
    const Instant now = local_now();
    const std::uint64_t notices = shared_.notices_come;
    if (std::exchange(last_notices, notices) != notices) {
      changed_at = now;
      for (auto& [index, place] : places_) {
        if (place.filters == Filters::kNone) place.filters = Filters::kUnknown;
        shared_.exits[index].is_alone.update(false);
        place.filters_due = std::min(place.filters_due, now);
      }
    }
    const bool has_changed = (changes.ok() && netlink::discard_notices(*changes)) || now >= devices_due;
    // The surcharges come first, as each of the next steps may wait for the kernel's lock.
    const auto qdiscs = static_cast<std::int64_t>(read_queues());
    for (auto& [index, place] : places_) set_surcharge(now, place, shared_.exits[index]);
    if (has_changed) {
      read_devices(now);
      devices_due = now + kDeviceGap;
    }
    check_next_filters(now, notices);
    looked_at_ = now;
    publish(local_now());
    // A new queue shows its losses only once packets come.
    if (now >= changed_at + kTraceAfterChange && shared_.notices_watched != notices)
      shared_.notices_watched = notices;
    const Duration gap = kLookGap + qdiscs * kGapForEachQdisc;
    shared_.watched_until = local_now() + gap + kTraceIfLateBy;
    std::this_thread::sleep_for(gap);
  }
}

// Of the places in use, as the kernel tells of no new tcx program. The others are traced until they are used.
// If any filter redirects, theirs matter all the same.
void QueueWatch::check_next_filters(Instant now, std::uint64_t notices) {
  std::vector<std::tuple<bool, Instant, std::size_t>> due;
  for (auto& [index, place] : places_) {
    const bool is_idle = now > place.used_at + kDeviceGap;
    if (is_idle && place.filters == Filters::kNone) place.filters = Filters::kUnknown;
    const bool is_used = !is_idle || shared_.exits[index].is_used.get();
    if (now >= place.filters_due &&
        (is_used || (diversions_.has_redirects && place.checked_notices != notices)))
      due.emplace_back(!is_used, place.filters_due, index);
  }
  std::ranges::sort(due);
  due.resize(std::min(due.size(), 1 + places_.size() / kPlacesForEachCheck));
  for (const std::size_t index : std::views::elements<2>(due))
    check_filters(now, notices, places_[index], shared_.exits[index]);
}

void QueueWatch::check_filters(Instant now, std::uint64_t notices, Place& place, ExitState& state) {
  const bool has_some = std::ranges::any_of(place.exits, has_other_filters);
  // A port traces nothing for a device below it whose filters are unknown.
  const bool was_untraced = place.filters == Filters::kNone
                                ? shared_.notices_come == notices
                                : place.filters == Filters::kUnknown && state.bills_above.get();
  if (has_some && was_untraced && (state.bills.get() || place.billed_at + kFilterGap >= place.filters_due))
    ++shared_.billing_doubts;
  place.filters = has_some ? Filters::kSome : Filters::kNone;
  place.filters_due = now + kFilterGap;
  place.checked_notices = notices;
  state.may_divert.update(has_some && diversions_.has_redirects);
  state.is_alone.update(!state.may_divert.get());
}

void QueueWatch::read_devices(Instant now) {
  if (absl::StatusOr<std::vector<Device>> devices = list_devices(); devices.ok())
    devices_ = *std::move(devices);
  for (const int device : std::exchange(diversions_, list_diversions()).monitors) {
    if (!diversions_.monitors.contains(device)) wrapped_at(shared_.exits, device).monitor.set(0);
  }
  for (const int device : diversions_.monitors) wrapped_at(shared_.exits, device).monitor.update(device);
  check_drivers(now);
  place_exits();
}

// A driver drops packets after their bill, unless they are traced and it says so. Behind a queue it cannot.
// But a TAP that is full stays so until it is read, and only then are the bills in doubt again.
void QueueWatch::check_drivers(Instant now) {
  std::map<int, Driver> drivers;
  for (const Device& device : devices_) {
    Place& place = places_[device.index % kExits];
    ExitState& state = wrapped_at(shared_.exits, device.index);
    const Driver present = drivers[device.index] = {device.drops, device.sent, state.refusals.load(), now};
    const auto last = drivers_.find(device.index);
    const bool has_sent = last == drivers_.end() || present.sent != last->second.sent;
    const bool is_used = last != drivers_.end() && place.billed_at >= last->second.read_at;
    if (std::cmp_equal(state.unread_device.get(), device.index)) {
      if (has_sent) state.unread_device.set(0);
      if (has_sent && (is_used || state.bills.get())) ++shared_.billing_doubts;
    } else if (is_used && present.drops != last->second.drops) {
      place.troubled_at = now;
      if (present.refusals != last->second.refusals) continue;
      ++shared_.billing_doubts;
      if (!has_sent && device.kind == "tun") state.unread_device.set(device.index);
    }
  }
  drivers_ = std::move(drivers);
}

// Each device takes the surcharge for its own queue. One that can pass no receipt on to the devices below it
// takes that of any queue.
void QueueWatch::place_exits() {
  for (auto& [index, place] : places_) place.exits.clear();
  std::vector<Exit> exits;
  for (const Device& device : devices_) {
    Place& place = places_[device.index % kExits];
    const auto own = queues_.find(device.index);
    const bool is_timed = own != queues_.end() && own->second.is_timed;
    const std::uint64_t traits = program_.traits_of(device.index);
    const bool sends_on = (traits & kInner) != 0 || wrapped_at(shared_.exits, device.index).may_divert.get();
    Exit exit{device.index, {device.index}};
    if ((traits & kOpaque) != 0 || (is_timed && sends_on)) {
      for (const int other : std::views::keys(queues_)) {
        if (other != device.index) exit.below.push_back(other);
      }
    }
    place.exits.push_back(exits.emplace_back(std::move(exit)));
  }
  waits_.set_exits(std::move(exits));
  for (auto& [index, place] : places_) {
    const auto has_any = [&](const auto& is_so) {
      return std::ranges::any_of(place.exits, [&](const Exit& exit) {
        return queues_.contains(exit.device) && is_so(queues_.at(exit.device));
      });
    };
    shared_.exits[index].has_queue.update(has_any([](const Queues&) { return true; }));
    shared_.exits[index].is_timed.update(has_any(std::mem_fn(&Queues::is_timed)));
  }
}

// Returns how many qdiscs there are. The kernel lists a device's root before its others.
std::size_t QueueWatch::read_queues() {
  using Scope = QueueSurcharge::Scope;
  std::size_t qdiscs = 0;
  std::map<int, Queues> present;
  std::uint32_t root = 0;
  Instant listed_at;  // The list may wait long for the kernel's lock, both before that and after.
  const auto on_part = [&] {
    listed_at = local_now();
    for (const Device& device : devices_) {
      if (!present.contains(device.index)) waits_.collect(listed_at, device.index);
    }
  };
  const auto take = [&](std::string_view entry) {
    ++qdiscs;
    const auto header = netlink::value_of<tcmsg>(entry);
    const Qdisc qdisc = read_qdisc(entry.substr(std::min(entry.size(), sizeof header)));
    if (qdisc.kind == "noqueue" && header.tcm_parent == TC_H_ROOT) waits_.set_seen(header.tcm_ifindex, {});
    if (header.tcm_parent == TC_H_CLSACT || qdisc.kind == "noqueue") return;
    Queues& queues = present[header.tcm_ifindex];
    Queues& before = queues_.try_emplace(header.tcm_ifindex, Queues{.drops = qdisc.drops}).first->second;
    const bool is_root = header.tcm_parent == TC_H_ROOT;
    if (is_root) {
      root = header.tcm_handle;
      queues = {.counts = qdisc.counts,
                .drops = qdisc.drops,
                .new_drops = qdisc.drops - std::min(qdisc.drops, before.drops),
                .empty_at = before.counts.backlog == 0 ? looked_at_ : before.empty_at,
                .longest_wait = waits_.take_longest_wait(header.tcm_ifindex, looked_at_),
                .is_per_ring = qdisc.kind == "mq"};
    }
    const Scope scope = is_root || (queues.is_per_ring && TC_H_MAJ(header.tcm_parent) == root)
                            ? Scope::kDevice
                            : Scope::kClass;
    queues.by_parent.insert(before.by_parent.extract(header.tcm_parent));
    QueueSurcharge& surcharge =
        queues.by_parent.try_emplace(header.tcm_parent, scope, looked_at_).first->second;
    surcharge.follow(listed_at, qdisc.counts, queues.longest_wait);
    const KernelQueue held = surcharge.held();
    KernelQueue& all = queues.in_order;
    if (scope == Scope::kDevice)
      all = {std::min(all.oldest, held.oldest), std::max(all.seconds, held.seconds)};
    if (scope == Scope::kClass && held.bytes > 0) queues.in_classes.push_back(held);
    Instant oldest = listed_at;
    for (const KernelQueue& one : queues.in_classes) oldest = std::min(oldest, one.oldest);
    waits_.set_seen(header.tcm_ifindex, {all.oldest, listed_at - oldest});
    queues.may_drop_later |= !drops_only_newcomers(qdisc.kind);
    queues.is_timed |= qdisc.kind == "fq" || qdisc.kind == "etf" || qdisc.kind == "taprio";
  };
  const std::string request = netlink::bytes_of(tcmsg{}) + netlink::attribute(TCA_DUMP_INVISIBLE, "");
  if (!netlink::dump_once(RTM_GETQDISC, request, take, NETLINK_ROUTE, /*is_filtered=*/false, on_part).ok())
    present.merge(queues_);

  // A queue counts no drops when it is deleted, or emptied because its link has gone down.
  discarded_.clear();
  for (const auto& [device, before] : queues_) {
    const auto found = present.find(device);
    const QueueSurcharge::Counts counts =
        found == present.end() ? QueueSurcharge::Counts{} : found->second.counts;
    if (before.counts.backlog > 0 && counts.sent <= before.counts.sent &&
        (counts.backlog == 0 || counts.sent < before.counts.sent))
      discarded_[device] = before.empty_at;
  }
  queues_ = std::move(present);
  return qdiscs;
}

ClassProbes::SlowClasses QueueWatch::slow_classes() const {
  ClassProbes::SlowClasses slow;
  for (const auto& [device, queues] : queues_) {
    const bool may_divert = wrapped_at(shared_.exits, device).may_divert.get();
    if (!queues.may_drop_later && !may_divert && !queues.in_classes.empty()) slow[device] = queues.in_classes;
  }
  return slow;
}

KernelQueue QueueWatch::set_surcharge(Instant now, Place& place, ExitState& state) {
  double part = 0;
  double bytes = 0;
  Instant oldest = now;
  double seconds = 0;
  std::uint64_t backlog = 0;
  for (const Exit& exit : place.exits) {
    for (const int device : exit.below) {
      const auto found = queues_.find(device);
      if (found == queues_.end()) continue;
      double of_root = 0;
      double of_others = 0;
      for (const auto& [parent, surcharge] : found->second.by_parent) {
        part = std::max(part, surcharge.part());
        (parent == TC_H_ROOT ? of_root : of_others) += surcharge.bytes();
      }
      bytes += std::max(of_root, of_others);
      oldest = std::min(oldest, found->second.in_order.oldest);
      backlog += found->second.counts.backlog;
      seconds = std::max({seconds, part, found->second.in_order.seconds});
    }
  }
  if (part > 0) place.troubled_at = now;
  state.surcharge_bytes.update(static_cast<std::uint32_t>(std::min<double>(bytes, UINT32_MAX)));
  state.surcharge.update(static_cast<std::uint16_t>(part * ExitState::kWhole));
  return {oldest, seconds, std::min(bytes, static_cast<double>(backlog))};
}

void QueueWatch::note_use(Instant now, Place& place, ExitState& state) {
  const auto take = [](Published<bool>& flag) {
    if (!flag.get()) return false;
    flag.set(false);
    return true;
  };
  if (take(state.is_used)) place.used_at = now;
  if (take(state.bills)) place.billed_at = now;
  place.is_below_port |= take(state.bills_above);
  state.explains_drops.update(now < place.billed_at + kTraceTime);
}

void QueueWatch::publish(Instant now) {
  std::set<const Queues*> dropping;  // Of those that members' packets have lately gone into.
  std::int64_t refusals = 0;
  bool is_in_doubt = false;
  bool is_troubled = false;
  bool may_lose_below = false;
  const ClassProbes::SlowClasses slow = slow_classes();
  QueueBoard::Findings findings;
  for (auto& [index, place] : places_) {
    ExitState& state = shared_.exits[index];
    note_use(now, place, state);
    const std::uint32_t total = state.refusals.load();
    const std::uint32_t refused = total - std::exchange(place.refusals, total);
    if (refused > 0) place.troubled_at = now;
    if (state.explains_drops.get()) {
      is_in_doubt |= refused > 0 && !place.expects_loss && place.filters != Filters::kSome;
      refusals += refused;
    }
    for (const Exit& exit : place.exits) {
      for (const int device : exit.below) {
        if (const auto lost = discarded_.find(device); lost != discarded_.end())
          is_in_doubt |= place.billed_at >= lost->second;
        const auto found = queues_.find(device);
        if (found == queues_.end() || found->second.new_drops == 0) continue;
        place.troubled_at = now;
        if (found->second.empty_at < place.billed_at + kTraceTime) dropping.insert(&found->second);
      }
    }
    const KernelQueue surcharged = set_surcharge(now, place, state);
    place.holds_members =
        surcharged.seconds > 0 && (place.holds_members || place.used_at + kTraceTime > surcharged.oldest);
    for (const Exit& exit : place.exits) {
      if (place.holds_members) findings.by_device[exit.device] = surcharged;
      if (slow.contains(exit.device)) place.troubled_at = now;
    }
    place.expects_loss = now < place.troubled_at + kTraceTime;
    state.is_traced.update(place.expects_loss || place.filters != Filters::kNone);
    is_troubled |= place.expects_loss;
    may_lose_below |= place.is_below_port && (place.expects_loss || place.filters == Filters::kSome ||
                                              state.unread_device.get() != 0);
  }
  shared_.gives_receipts.update(is_troubled);
  shared_.traces_below.update(may_lose_below);

  findings.in_classes = probes_.follow(now, slow);
  board_.publish(std::move(findings));

  if (is_in_doubt) ++shared_.billing_doubts;
  std::int64_t drops = 0;
  for (const Queues* const queues : dropping) drops += queues->new_drops;
  account_for(drops, refusals);
}

// A drop that no traced packet accounts for may have been billed. A queue and a program count the same packet
// a moment apart, so either count has one look in which to catch up with the other.
void QueueWatch::account_for(std::int64_t drops, std::int64_t refusals) {
  if (unexplained_drops_ > refusals) {
    ++shared_.billing_doubts;
    unexplained_drops_ = refusals;
  }
  unexplained_drops_ = std::max(unexplained_drops_ + drops - refusals, -refusals);
}

}  // namespace tidegate::attach
