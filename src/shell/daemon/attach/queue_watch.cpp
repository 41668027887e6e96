#include "daemon/attach/queue_watch.h"

#include <linux/gen_stats.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <spdlog/spdlog.h>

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
constexpr Duration kGuardGap = 100ms;  // For all attached devices, but each look checks only one.
constexpr Duration kTraceTime = 2s;    // After the last sign of delay or loss.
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

// An exit that is not proved has its gaps in any case.
bool has_other_filters(const Exit& exit) {
  return exit.is_proved && std::ranges::any_of(exit.below, [](int device) {
           return Hook{device, Hook::Side::kOutgoing}.count_all().value_or(0) > 1;
         });
}

bool has_ifb(const Layout& layout) { return std::ranges::count(layout.devices, "ifb", &Device::kind) > 0; }

int device_in(const Published<DeviceTraits>& known) { return static_cast<int>(known.get().device); }

// A device may have taken its program into a container. Without traits, that leaves all packets there alone.
void forget_all_but(const std::vector<Exit>& exits, ExitState& state) {
  for (Published<DeviceTraits>& known : state.traits) {
    if (std::ranges::count(exits, device_in(known), &Exit::device) == 0) known.update({});
  }
}

}  // namespace

QueueWatch::QueueWatch(const Program& program, QueueBoard& board, std::vector<std::string> attached)
    : shared_(*program.shared),
      notice_filter_(program.notice_filter),
      board_(board),
      probes_(program),
      waits_(program),
      siblings_(program),
      layout_{.attached = std::move(attached)},
      thread_(std::bind_front(&QueueWatch::run, this)) {}

void QueueWatch::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "queues");
  const absl::StatusOr<Fd> changes =
      netlink::subscribe(NETLINK_ROUTE, RTMGRP_LINK | RTMGRP_TC, "the devices");
  if (changes.ok()) std::ignore = set_option(*changes, SOL_SOCKET, SO_ATTACH_BPF, notice_filter_.get());
  std::uint64_t last_notices = 0;
  Instant changed_at = kLongAgo;
  for (Instant devices_due = kLongAgo; !stop.stop_requested();) {
    const Instant now = local_now();
    const std::uint64_t notices = shared_.notices_come;
    if (std::exchange(last_notices, notices) != notices) {
      changed_at = now;
      for (auto& [index, place] : places_) {
        if (place.filters == Filters::kNone) place.filters = Filters::kUnknown;
      }
    }
    const bool has_changed = (changes.ok() && netlink::discard_notices(*changes)) || now >= devices_due;
    // The surcharges come first, as each of the next steps may wait for the kernel's lock.
    const auto qdiscs = static_cast<std::int64_t>(read_queues());
    for (auto& [index, place] : places_) set_surcharge(now, place, shared_.exits[index]);
    if (has_changed) {
      read_layout(layout_).IgnoreError();
      check_drivers(now);
      devices_due = now + kDeviceGap;
    }
    const bool has_learnt = learn_from_packets();
    const std::set<int>& copied_to = collectors_.find().devices;
    const bool has_new_copies = std::exchange(layout_.copied_to, copied_to) != copied_to;
    if (check_next_guard(now) || has_learnt || has_new_copies || has_changed) place_exits();
    if (has_changed) expect_returns();
    if (has_changed || notices != shared_.notices_sorted) rule_out_detours(notices);
    check_next_filters(now, notices);
    looked_at_ = now;
    publish(local_now());
    if (has_changed || now >= siblings_seen_at_ + kGuardGap) check_siblings(now);
    // A new queue shows its losses only once packets come.
    if (now >= changed_at + kTraceAfterChange && shared_.notices_watched != notices)
      shared_.notices_watched = notices;
    const Duration gap = kLookGap + qdiscs * kGapForEachQdisc;
    shared_.watched_until = local_now() + gap + kTraceIfLateBy;
    std::this_thread::sleep_for(gap);
  }
}

// Of the places in use, as the kernel tells of no new tcx program. The others are traced until they are used.
void QueueWatch::check_next_filters(Instant now, std::uint64_t notices) {
  Place* next = nullptr;
  for (auto& [index, place] : places_) {
    const bool is_idle = now > place.used_at + kDeviceGap;
    if (is_idle && place.filters == Filters::kNone) place.filters = Filters::kUnknown;
    if (is_idle && !shared_.exits[index].is_used.get()) continue;
    if (place.filters_due <= (next == nullptr ? now : next->filters_due)) next = &place;
  }
  if (next == nullptr) return;
  const bool has_some = std::ranges::any_of(next->exits, has_other_filters);
  const bool is_surprise = has_some && next->filters == Filters::kNone && shared_.notices_come == notices;
  if (is_surprise && next->used_at + kGuardGap >= next->filters_due) ++shared_.billing_doubts;
  next->filters = has_some ? Filters::kSome : Filters::kNone;
  next->filters_due = now + kGuardGap;
}

// A device with a queue leaves the bill for an unknown sibling to the device below, which never sees it.
void QueueWatch::check_siblings(Instant now) {
  for (const int device : siblings_.look(exits_)) {
    const bool was_used = places_[device % kExits].used_at >= siblings_seen_at_ ||
                          wrapped_at(shared_.exits, device).is_used.get();
    if (was_used && queues_.contains(device)) ++shared_.billing_doubts;
  }
  siblings_seen_at_ = now;
}

// A driver drops packets after their bill, unless they are traced and it says so. Behind a queue it cannot.
// But a TAP that is full stays so until it is read, and only then are the bills in doubt again.
void QueueWatch::check_drivers(Instant now) {
  std::map<int, Driver> drivers;
  for (const Device& device : layout_.devices) {
    Place& place = places_[device.index % kExits];
    ExitState& state = wrapped_at(shared_.exits, device.index);
    const Driver present = drivers[device.index] = {device.drops, device.sent, state.refusals.load(), now};
    const auto last = drivers_.find(device.index);
    const bool has_sent = last == drivers_.end() || present.sent != last->second.sent;
    const bool is_used = last != drivers_.end() && place.used_at >= last->second.read_at;
    if (std::cmp_equal(state.unread_device.get(), device.index)) {
      if (has_sent) state.unread_device.set(0);
      if (has_sent && (is_used || state.is_used.get())) ++shared_.billing_doubts;
    } else if (is_used && present.drops != last->second.drops) {
      place.troubled_at = now;
      if (present.refusals != last->second.refusals) continue;
      ++shared_.billing_doubts;
      if (!has_sent && device.kind == "tun") state.unread_device.set(device.index);
    }
  }
  drivers_ = std::move(drivers);
}

// Returns whether there is anything new. A device that is deleted takes its part with it.
bool QueueWatch::learn_from_packets() {
  std::set<int> to;
  std::set<int> from;
  for (const Device& device : layout_.devices) {
    const ExitState& state = wrapped_at(shared_.exits, device.index);
    if (std::cmp_equal(state.returned_to.get(), device.index)) to.insert(device.index);
    if (std::cmp_equal(state.returned_from.get(), device.index)) from.insert(device.index);
  }
  const bool is_new = to != layout_.returned_to || from != layout_.returned_from;
  layout_.returned_to = std::move(to);
  layout_.returned_from = std::move(from);
  return is_new;
}

// The kernel tells of no new tcx program or link address. Returns whether the answer has changed.
bool QueueWatch::check_next_guard(Instant now) {
  if (now < guard_due_ || layout_.attached.empty()) return false;
  guard_due_ = now + kGuardGap / std::ssize(layout_.attached);
  const std::string& name = layout_.attached[guards_checked_++ % layout_.attached.size()];
  const auto device = std::ranges::find(layout_.devices, name, &Device::name);
  if (device == layout_.devices.end()) return false;
  const std::uint32_t guard = guard_of(*device);
  return std::exchange(layout_.guards[device->index], guard) != guard;
}

void QueueWatch::place_exits() {
  layout_.queued = layout_.timed = {};
  for (const auto& [device, queues] : queues_) {
    layout_.queued.insert(device);
    if (queues.is_timed) layout_.timed.insert(device);
  }
  for (auto& [index, place] : places_) place.exits.clear();
  exits_ = sort_exits(layout_);
  waits_.set_exits(exits_);
  for (const Exit& exit : exits_) places_[exit.device % kExits].exits.push_back(exit);
}

// The device below would take a packet that comes from an IFB device with no note for one that it has seen.
void QueueWatch::expect_returns() {
  const auto takes_detours = [this](const Device& device) {
    return device.kind == "ifb" && layout_.redirected_to.contains(device.index);
  };
  if (std::ranges::none_of(layout_.devices, takes_detours)) return;
  for (const Exit& exit : exits_) {
    if ((exit.traits & kSendsDown) != 0 && has_other_filters(exit))
      wrapped_at(shared_.exits, exit.device).returned_to.update(exit.device);
  }
}

void QueueWatch::rule_out_detours(std::uint64_t notices) {
  if (!has_ifb(layout_)) return;
  for (const Exit& exit : exits_) {
    if ((exit.traits & kAttached) == 0) continue;
    const bool is_alone = Hook{exit.device, Hook::Side::kOutgoing}.count_all().value_or(2) <= 1;
    wrapped_at(shared_.exits, exit.device).has_no_detour.update(is_alone ? exit.device : 0);
  }
  shared_.notices_sorted = notices;
}

// They stay where they are, as a program may be looking for them. Returns false if there is no room.
bool QueueWatch::publish_traits(const Exit& exit, ExitState& state) const {
  auto* own = std::ranges::find(state.traits, exit.device, device_in);
  if (own == state.traits.end()) own = std::ranges::find(state.traits, 0, device_in);
  if (own == state.traits.end()) return false;
  const bool has_queue =
      std::ranges::any_of(exit.below, [&](int device) { return queues_.contains(device); });
  own->update({static_cast<std::uint32_t>(exit.device), exit.traits | (has_queue ? kHasQueue : 0)});
  return true;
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
    for (const Device& device : layout_.devices) {
      if (!present.contains(device.index)) waits_.collect(listed_at, device.index);
    }
  };
  const auto take = [&](std::string_view entry) {
    ++qdiscs;
    const auto header = netlink::value_of<tcmsg>(entry);
    const Qdisc qdisc = read_qdisc(entry.substr(std::min(entry.size(), sizeof header)));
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
    waits_.set_known_wait(header.tcm_ifindex, listed_at - oldest);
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
    const bool may_divert = layout_.filtered.contains(device) || layout_.returned_to.contains(device);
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

void QueueWatch::name_unproved(int index) {
  const auto device = std::ranges::find(layout_.devices, index, &Device::index);
  if (device == layout_.devices.end() || !named_.insert(index).second) return;
  spdlog::warn("{}: cannot tell what becomes of its packets, so bills have gaps while members use it",
               device->name);
}

void QueueWatch::publish(Instant now) {
  std::set<const Queues*> dropping;  // Of those that members' packets have lately gone into.
  std::int64_t refusals = 0;
  bool is_in_doubt = false;
  const ClassProbes::SlowClasses slow = slow_classes();
  QueueBoard::Findings findings;
  for (auto& [index, place] : places_) {
    ExitState& state = shared_.exits[index];
    if (state.is_used.get()) {
      state.is_used.set(false);
      place.used_at = now;
    }
    const std::uint32_t total = state.refusals.load();
    const std::uint32_t refused = total - std::exchange(place.refusals, total);
    if (refused > 0) place.troubled_at = now;
    is_in_doubt |= refused > 0 && !place.expects_loss && place.filters != Filters::kSome;
    refusals += refused;

    forget_all_but(place.exits, state);
    for (const Exit& exit : place.exits) {
      if ((!publish_traits(exit, state) || !exit.is_proved) && place.used_at == now) {
        is_in_doubt = true;
        name_unproved(exit.device);
        unproved_at_ = now;
      }
      for (const int device : exit.below) {
        if (const auto lost = discarded_.find(device); lost != discarded_.end())
          is_in_doubt |= place.used_at >= lost->second;
        const auto found = queues_.find(device);
        if (found == queues_.end() || found->second.new_drops == 0) continue;
        place.troubled_at = now;
        if (found->second.empty_at < place.used_at + kTraceTime) dropping.insert(&found->second);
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
  }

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
