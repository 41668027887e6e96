#include "consensus/applier.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "base/status.h"
#include "consensus/snapshots/snapshot_format.h"

namespace tidegate::consensus {
namespace {

// A tick stops applying after about 3 ms of work, by the state machine's estimate.
constexpr std::size_t kCostPerTick = 32'768;
constexpr std::size_t kOverhead = 64;  // Of each entry and command, both as a cost and in bytes.

// While changes keep coming, a snapshot waits for a log of this share of its size, which bounds the share of
// time spent on snapshots. When they pause it is taken anyway, which keeps restarts short.
constexpr std::size_t kStateToLogRatio = 3;
constexpr Duration kQuietAfter = 500ms;

constexpr Duration kRetryAfter = 2s;

// A larger snapshot is read back less often.
constexpr std::size_t kCheckedBytesPerGap = std::size_t{10} << 20;

}  // namespace

Applier::Applier(Blob snapshot, const ReplicaOptions& options, Log& log, RaftAdapter& raft, Calls& calls,
                 StateMachine& machine, Disk& disk)
    : snapshot_after_bytes_(options.snapshot_after_bytes),
      check_gap_(options.snapshot_check_gap),
      log_(log),
      raft_(raft),
      calls_(calls),
      machine_(machine),
      disk_(disk),
      to_restore_(std::move(snapshot)) {}

void Applier::tick(Instant now) {
  if (to_restore_) decode(std::exchange(to_restore_, nullptr), true);
  apply_some(now);
  if (now >= snapshot_due_at()) take_snapshot();
  if (now >= check_due_at()) check_snapshot();
}

Instant Applier::next_deadline() const {
  return to_restore_ || can_apply() ? kLongAgo : std::min(snapshot_due_at(), check_due_at());
}

bool Applier::can_apply() const {
  if (!failure_.ok()) return false;
  if (!machine_.settled()) return true;
  return open_ ? !open_->preparing : applied_ >= log_.snapshot().index && applied_ < log_.stable();
}

void Applier::apply_some(Instant now) {
  for (std::size_t cost = 0; cost < kCostPerTick && can_apply(); cost += kOverhead) {
    if (!machine_.settled()) {
      cost += machine_.settle(kCostPerTick - cost);
      continue;
    }
    if (!open_) open_entry();
    if (open_->next < open_->batch.items_size()) cost += apply_next_command();
    if (open_->next < open_->batch.items_size()) continue;
    ++applied_;
    applied_at_ = now;
    bytes_since_snapshot_ += std::exchange(open_, nullptr)->bytes;
    if (now >= snapshot_due_at()) return;  // It can be taken only between two entries.
  }
}

void Applier::open_entry() {
  const Entry entry = log_.at(applied_ + 1);
  calls_.on_entry(entry.term);
  open_ = std::make_shared<OpenEntry>();
  check(entry.kind != EntryKind::kCommands || open_->batch.ParseFromString(*entry.data),
        "a batch of commands in the log parses");
  open_->bytes = entry.data->size() + kOverhead * (1 + open_->batch.items_size());
}

// Returns what it cost.
std::size_t Applier::apply_next_command() {
  const auto& item = open_->batch.items(open_->next);
  if (!open_->application) open_->application = machine_.begin(item.command());
  if (open_->application->prepare) {
    open_->preparing = true;
    disk_.offload_urgently(
        [prepare = std::exchange(open_->application->prepare, nullptr)] {
          prepare();
          return absl::OkStatus();
        },
        [entry = open_](Instant, const absl::Status&) { entry->preparing = false; });
    return 0;
  }
  const StateMachine::Application application = *std::exchange(open_->application, std::nullopt);
  std::string result = application.finish();
  if (const absl::Status unknown = machine_.failure(); !unknown.ok()) {
    failure_ = in_context(absl::StrCat("cannot apply entry ", applied_ + 1, " of the log"), unknown);
    return 0;
  }
  calls_.on_applied(applied_ + 1, item, std::move(result));
  ++open_->next;
  return item.command().size() + application.cost;
}

Instant Applier::snapshot_due_at() const {
  if (busy_ || saving_ || open_) return kNever;
  if (log_.awaits_snapshot() || must_replace_) return retry_at_;
  if (bytes_since_snapshot_ < snapshot_after_bytes_ || applied_ <= log_.snapshot().index) return kNever;
  const bool worth_it = bytes_since_snapshot_ >= snapshot_bytes_ / kStateToLogRatio;
  return std::max(retry_at_, worth_it ? kLongAgo : applied_at_ + kQuietAfter);
}

Instant Applier::check_due_at() const {
  if (check_gap_ == 0s || snapshot_bytes_ == 0 || checked_at_ == kNever) return kNever;
  return checked_at_ + check_gap_ * static_cast<std::int64_t>(1 + snapshot_bytes_ / kCheckedBytesPerGap);
}

// Damage would end the next start, and can be mended only while the state is in memory.
void Applier::check_snapshot() {
  checked_at_ = kNever;
  disk_.load_snapshot([this](Instant now, absl::StatusOr<Blob> snapshot) {
    checked_at_ = now;
    snapshot.ok() && *snapshot ? disk_.dispose(*std::move(snapshot)) : replace_snapshot(now);
  });
}

// A disk that reads nothing back is not kept busy with writing.
void Applier::replace_snapshot(Instant now) {
  if (now < replaced_at_ + kRetryAfter || applied_ == 0) return;
  replaced_at_ = now;
  must_replace_ = true;
}

void Applier::export_state(Replica::Result done) {
  auto sealed = std::make_shared<std::string>();
  std::shared_ptr<const StateMachine::Image> image = machine_.capture();
  disk_.offload(
      [sealed, image = std::move(image), header = log_.header_at(applied_)] {
        *sealed = seal_snapshot(header, image->serialize());
        return absl::OkStatus();
      },
      [sealed, done = std::move(done)](Instant now, const absl::Status&) { done(now, std::move(*sealed)); });
}

void Applier::take_snapshot() {
  busy_ = true;
  export_state([this, header = log_.header_at(applied_), covered = bytes_since_snapshot_](
                   Instant, absl::StatusOr<std::string> sealed) {
    save(make_blob(*std::move(sealed)), header, covered);
  });
}

void Applier::save(Blob snapshot, const wire::SnapshotHeader& header, std::size_t covered_bytes) {
  busy_ = false;
  // Once the disk has finished that one, the present state is saved.
  if (std::exchange(saving_, true)) return;
  const std::size_t size = snapshot->size();
  disk_.save_snapshot(std::move(snapshot),
                      [this, size, header, covered_bytes](Instant now, const absl::Status& status) {
                        saving_ = false;
                        save_status_ = status;
                        const Index index = header.position().index();
                        if (index < log_.snapshot().index) return;
                        log_.on_snapshot_saved(status);
                        if (!status.ok()) {
                          retry_at_ = now + kRetryAfter;
                          return;
                        }
                        snapshot_bytes_ = size;
                        must_replace_ = false;
                        bytes_since_snapshot_ -= covered_bytes;
                        if (index > log_.snapshot().index) raft_.adopt_snapshot(now, header);
                      });
}

void Applier::install(Blob snapshot) {
  can_install() ? decode(std::move(snapshot), false) : disk_.dispose(std::move(snapshot));
}

void Applier::decode(Blob snapshot, bool from_disk) {
  busy_ = true;
  auto decoding = std::make_shared<Decoding>(Decoding{.bytes = std::move(snapshot)});
  const auto job = [decoding, &machine = std::as_const(machine_)]() -> absl::Status {
    TIDEGATE_ASSIGN(OpenedSnapshot opened, open_snapshot(*decoding->bytes));
    decoding->header = std::move(opened.header);
    TIDEGATE_ASSIGN(decoding->state, machine.decode(opened.state));
    return absl::OkStatus();
  };
  disk_.offload(job, [this, decoding, from_disk](Instant now, const absl::Status& status) {
    const bool is_news = status.ok() && decoding->header.position().index() > log_.stable();
    if (is_news && !from_disk) {
      // Leases wait for it, and must not wait for a disk that may be full.
      installed_at_ = std::min(now, holds_log_since());
      raft_.adopt_unsaved_snapshot(now, decoding->header);
      save(decoding->bytes, decoding->header, 0);
      restore(std::move(*decoding));
      return;
    }
    busy_ = false;
    if (status.ok() && from_disk) {
      snapshot_bytes_ = decoding->bytes->size();
      checked_at_ = now;
      restore(std::move(*decoding));
      return;
    }
    if (!status.ok()) {
      // Another replica may send a sound one, but none that this program is too old for.
      (from_disk || absl::IsFailedPrecondition(status) ? failure_ : save_status_) =
          absl::DataLossError(absl::StrCat("cannot load a snapshot: ", status.message()));
    }
    disk_.dispose(std::make_shared<Decoding>(std::move(*decoding)));
  });
}

void Applier::restore(Decoding decoding) {
  const Position position = position_of(decoding.header.position());
  if (position.index > applied_) {
    open_.reset();
    machine_.restore(*decoding.state);
    applied_ = position.index;
    bytes_since_snapshot_ = 0;
    calls_.on_snapshot(position.term);
  }
  disk_.dispose(std::make_shared<Decoding>(std::move(decoding)));
}

}  // namespace tidegate::consensus
