#include "daemon/attach/kernel_cores.h"

#include <sys/socket.h>

#include <thread>

#include <fstream>
#include "base/status.h"
#include "net/clock.h"

namespace tidegate::attach {
namespace {

// When that clock read 0, by local_now(). It is a little late rather than early.
Instant read_origin(clockid_t clock) {
  for (Duration tolerance = 5us;; tolerance += 1us) {
    const Instant before = local_now();
    timespec reading{};
    clock_gettime(clock, &reading);
    if (const Instant after = local_now(); after - before < tolerance) return after - to_duration(reading);
  }
}

}  // namespace

// See time_namespaces(7). A kernel without them has no such file.
bool shares_boot_clock() {
  std::ifstream offsets("/proc/self/timens_offsets");
  std::string clock;
  for (std::int64_t seconds = 0, nanoseconds = 0; offsets >> clock >> seconds >> nanoseconds;) {
    if (clock == "boottime") return seconds == 0 && nanoseconds == 0;
  }
  return true;
}

GracePeriod::GracePeriod(std::span<const CoreMemory> cores) {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  for (const CoreMemory& core : cores) {
    if (const std::uint64_t steps = core.steps.load(); steps % 2 != 0) busy_.emplace_back(&core, steps);
  }
}

bool GracePeriod::has_ended() const {
  return std::ranges::all_of(busy_, [](const auto& busy) { return busy.first->steps.load() != busy.second; });
}

absl::Status KernelCores::watch_reminders(int socket) const {
  const int filter = program_.reminder_filter.get();
  if (setsockopt(socket, SOL_SOCKET, SO_ATTACH_BPF, &filter, sizeof filter) != 0)
    return errno_status("cannot let the kernel watch for reminders");
  return absl::OkStatus();
}

// The signs of a pause are noted before the verdict, so the cores go on heeding any that come after it.
void KernelCores::turn(absl::FunctionRef<bool(bool has_reminders)> trusts_clock) {
  const std::uint64_t reminders = shared_.reminders_come;
  const Instant wall_origin = read_origin(CLOCK_TAI);
  shared_.trusts_clock = trusts_clock(reminders != shared_.reminders_read);
  if (shared_.trusts_clock) shared_.reminders_read = reminders;
  shared_.wall_origin = wall_origin;

  follow_clock();
  shared_.has_passed_as_orphan.update(false);
  prepare();
  active_.clear();
  for (CoreMemory& core : program_.cores) {
    if (core.steps.load() != 0 || core.has_billed.get() || core.departures.get() != 0)
      active_.push_back(&core);
  }
  for (CoreMemory* const core : active_)
    core->talks.take_all(std::bind_front(&KernelTalkers::take, &talkers_));
}

void KernelCores::follow_clock() {
  const std::unique_lock lock(clock_mutex_, std::try_to_lock);
  if (!lock) return;
  const Instant now = local_now();
  shared_.boot_origin = read_origin(CLOCK_BOOTTIME);
  shared_.turned_at = now;
}

void KernelCores::note_slice(CapId cap, Share slice) {
  if (knows(cap))
    pages_.state(cap).slice.update(std::int64_t{std::min(slice, kWholeCap)} * CapState::kWholeSlice /
                                   kWholeCap);
}

void KernelCores::recall(CapId cap) {
  ++recalls_;
  if (knows(cap)) ++pages_.state(cap).recalls;
}

std::optional<Instant> KernelCores::heard_by(std::uint64_t recalls) {
  while (heard_ < recalls) {
    if (!grace_) {
      hearing_ = recalls_;
      grace_.emplace(program_.cores);
    }
    if (!grace_->has_ended()) return std::nullopt;
    heard_ = hearing_;
    grace_.reset();
  }
  return local_now();
}

void KernelCores::take_arrivals(std::vector<Arrival>& arrivals) {
  for (CoreMemory* const core : active_)
    core->arrivals.take_all([&](const Arrival& arrival) { arrivals.push_back(arrival); });
}

// An offloaded packet is judged as its segments.
void KernelCores::take_shadow_packets(absl::FunctionRef<void(const ShadowPacket&)> take) {
  const auto take_segments = [&](const CoreMemory::Shadow& shadow) {
    ShadowPacket segment = shadow.packet;
    std::uint32_t bytes = segment.header.length;
    for (std::uint32_t left = shadow.segments; left > 0; --left) {
      segment.header.length = segment.charge.length = bytes / left;
      bytes -= segment.header.length;
      take(segment);
    }
  };
  for (CoreMemory* const core : active_) core->shadows.take_all(take_segments);
}

void KernelCores::note_owner(GroupId slot, const GroupLimits& limits) {
  // Well ahead, so that a region which grows bit by bit always has its next page in time.
  pages_.want(cap_id(slot, Direction::kEgress) + kPageCaps / 8);
  for (const Direction direction : {Direction::kIngress, Direction::kEgress}) {
    const CapId cap = cap_id(slot, direction);
    CapUsage& note = pages_.usage(cap);
    note_collected(cap, forwarded(cap));
    // What the slot's last group has not been billed for is now only in the daemon's own memory.
    const bool changes_payer =
        note.serial != 0 && (note.serial != limits.serial || note.parent != limits.parent);
    if (changes_payer) shared_.usage.changed_in = next_collection();
    if (!knows(cap) || (changes_payer && note.collected_by(next_collection() - 1) != note.collected))
      shared_.usage.doubted_in = next_collection();
    if (changes_payer) note.before = note.collected.load();
    note.serial = limits.serial;
    note.parent = limits.parent;
    last_cap_ = std::max(last_cap_, cap);
  }
}

void KernelCores::note_collected(CapId cap, std::uint64_t forwarded) {
  CapUsage& note = pages_.usage(cap);
  if (note.collected == forwarded) return;
  if (const std::uint32_t next = next_collection(); note.changed_in != next) {
    shared_.usage.changed_in.store(next, std::memory_order_release);
    note.before.store(note.collected, std::memory_order_release);
    note.changed_in.store(next, std::memory_order_release);
  }
  note.collected.store(forwarded, std::memory_order_release);
}

void KernelCores::note_start(Instant now) {
  shared_.usage.collected_at = now - shared_.boot_origin.load();
  shared_.usage.layout = UsageNotes::kLayout;
}

void KernelCores::note_all_collected(Instant now) {
  UsageNotes& notes = shared_.usage;
  if (const std::uint64_t doubts = shared_.billing_doubts; doubts != notes.doubts) {
    notes.doubted_in = next_collection();
    notes.doubts = doubts;
  }
  if (!knows(last_cap_)) notes.doubted_in = next_collection() + 1;
  notes.collected_at = now - shared_.boot_origin.load();
  ++notes.collections;
}

// Like totals(), it goes by the cores that are known to be active. Another keeps its marks until it is.
void KernelCores::take_marks(Marks kind, CapId from, CapId until,
                             absl::FunctionRef<void(CapId, CapId)> visit) {
  constexpr CapId kBlock = CapPage::kMarkCaps;
  for (CapId first = from / kBlock * kBlock; first < until; first += kBlock) {
    const std::span<const CapPage> pages = pages_.of(first);
    if (pages.empty()) return;
    bool is_marked = false;
    for (const CoreMemory* const core : active_) {
      const CapPage& page = pages[core->page_item];
      std::atomic<bool>& mark =
          (kind == Marks::kLosses ? page.loss_marks : page.forwarded_marks)[first % kPageCaps / kBlock];
      is_marked |= mark.load(std::memory_order_relaxed) && mark.exchange(false);
    }
    if (is_marked) visit(std::max(first, from), std::min(first + kBlock, until));
  }
}

std::uint64_t KernelCores::forwarded(CapId cap) const {
  const std::span<const CapPage> pages = pages_.of(cap);
  if (pages.empty() || cap == kUnpagedCap) return 0;
  std::uint64_t bytes = 0;
  for (const CoreMemory* const core : active_)
    bytes += pages[core->page_item].credits[cap % kPageCaps].forwarded.get();
  return bytes;
}

KernelPath::CapTotals KernelCores::totals(CapId cap) const {
  CapTotals totals;
  const std::span<const CapPage> pages = pages_.of(cap);
  if (pages.empty() || cap == kUnpagedCap) return totals;
  for (const CoreMemory* const core : active_) {
    const CapPage::Credit& credit = pages[core->page_item].credits[cap % kPageCaps];
    totals.spent += credit.spent.get();
    if (!credit.has_losses.get()) continue;
    const CapPage::Account& account = pages[core->page_item].accounts[cap % kPageCaps];
    totals.dropped += account.notes.counts.dropped_bytes.get();
    totals.marked += account.notes.counts.marked_bytes.get();
    totals.unsent += account.unsent.get();
    totals.refused_elsewhere += account.refused_elsewhere.get();
  }
  return totals;
}

std::uint64_t KernelCores::sum(Published<std::uint64_t> CoreMemory::* counter) const {
  std::uint64_t total = 0;
  for (const CoreMemory& core : program_.cores) total += (core.*counter).get();
  return total;
}

KernelPath::Totals KernelCores::totals() const {
  Totals totals{.unknown_passed_packets = sum(&CoreMemory::unknown_passed_packets),
                .unknown_passed_bytes = sum(&CoreMemory::unknown_passed_bytes),
                .unpoliced_packets = sum(&CoreMemory::unpoliced_packets),
                .billing_doubts = shared_.billing_doubts};
  for (const CoreMemory* const core : active_) {
    totals.last_packet = std::max(totals.last_packet, core->last_packet.get());
  }
  return totals;
}

void KernelCores::hand_in(PacketCounters& counters) const {
  const std::uint64_t passed = sum(&CoreMemory::passed_packets);
  const std::uint64_t malformed = sum(&CoreMemory::malformed_packets);
  counters.received.set(passed + malformed + sum(&CoreMemory::dropped_packets));
  counters.forwarded.set(passed);
  counters.malformed.set(malformed);
  counters.overflowed.set(sum(&CoreMemory::overflowed_packets));
}

TableLoan::TableLoan(const Program& program, const AddressTable& table)
    : program_(program),
      readers_{Quiescence::Reader(table.quiescence()), Quiescence::Reader(table.quiescence())},
      grace_(program.cores) {
  readers_[newer_].quiescent();
  program.shared->index = &table.index();
}

TableLoan::~TableLoan() {
  program_.shared->index = nullptr;
  for (const GracePeriod last(program_.cores); !last.has_ended();) std::this_thread::yield();
}

void TableLoan::turn() {
  if (!grace_.has_ended()) return;
  newer_ = 1 - newer_;
  readers_[newer_].quiescent();
  grace_ = GracePeriod(program_.cores);
}

}  // namespace tidegate::attach
