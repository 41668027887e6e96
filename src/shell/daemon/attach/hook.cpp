#include "daemon/attach/hook.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <linux/pkt_cls.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "base/status.h"
#include "net/netlink.h"

namespace tidegate::attach {
namespace {

// From Linux 6.6, which is newer than Debian 12's headers.
constexpr int kTcxIngress = 46;
constexpr int kTcxEgress = 47;
constexpr std::uint32_t kAttachFirst = 1U << 3U;
constexpr std::uint32_t kAfterNumber = 1U << 4U | 1U << 5U;
constexpr std::size_t kMostTcxPrograms = 64;

constexpr std::uint32_t kFirstHandle = 0x7467;            // "tg"
constexpr std::uint32_t kTrialHandle = 2 * kFirstHandle;  // A running daemon may take that one at any moment.
constexpr std::uint32_t kFirstPriority = 1;
constexpr std::uint32_t kAnyPriority = 0;

struct Entry {
  std::uint32_t id = 0;
  std::uint32_t handle = 0;  // Of its filter, at clsact.
  OwnProgram own;
};

// At tcx, without opening the program: the kernel is told its place, and refuses if the chain has changed
// since. Debian 12's libbpf knows neither form of these calls.
bool detach_by_number(std::uint32_t device, std::uint32_t type, std::uint32_t id) {
  std::array<std::uint32_t, kMostTcxPrograms> ids{};
  struct {
    std::uint32_t device, type, flags, attach_flags;
    std::uint64_t ids;
    std::uint32_t count, padding;
    std::uint64_t program_flags, link_ids, link_flags, revision;
  } query{.device = device,
          .type = type,
          .ids = reinterpret_cast<std::uintptr_t>(ids.data()),
          .count = ids.size()};
  if (syscall(SYS_bpf, BPF_PROG_QUERY, &query, sizeof query) != 0) return false;
  const auto* const place = std::ranges::find(ids, id);
  if (place == ids.end()) return true;
  const bool is_first = place == ids.begin();
  struct {
    std::uint32_t device, program, type, flags, replaced, neighbour;
    std::uint64_t revision;
  } removal{.device = device,
            .type = type,
            .flags = is_first ? kAttachFirst : kAfterNumber,
            .neighbour = is_first ? 0 : *(place - 1),
            .revision = query.revision};
  return syscall(SYS_bpf, BPF_PROG_DETACH, &removal, sizeof removal) == 0;
}

// The programs of one hook, in the order in which they run. At clsact they are the filters of the first
// priority, of which the newest runs first.
class Chain {
 public:
  explicit Chain(const Hook& hook) : hook_(hook) {}

  [[nodiscard]] const std::vector<Entry>& entries() const { return entries_; }
  [[nodiscard]] bool has_tcx() const { return has_tcx_; }

  [[nodiscard]] absl::Status read_ids() {
    entries_.clear();
    std::array<std::uint32_t, kMostTcxPrograms> ids{};
    std::uint32_t count = ids.size();
    const int error = bpf_prog_query(hook_.device, tcx_type(), 0, nullptr, ids.data(), &count);
    has_tcx_ = error != -EINVAL;
    if (!has_tcx_) return read_filters();
    if (error != 0) return errno_status("cannot list its BPF programs");
    for (const std::uint32_t id : std::span(ids).first(count)) entries_.push_back({id});
    return absl::OkStatus();
  }

  [[nodiscard]] absl::Status read() {
    TIDEGATE_TRY(read_ids());
    for (Entry& entry : entries_) entry.own = find_own_program(entry.id);
    return absl::OkStatus();
  }

  [[nodiscard]] absl::StatusOr<std::size_t> count() {
    TIDEGATE_TRY(read_ids());
    std::size_t count = has_tcx_ ? entries_.size() : 0;
    const auto take = [&](const tcmsg& filter, std::string_view) { count += filter.tcm_handle != 0 ? 1 : 0; };
    TIDEGATE_TRY(netlink::list(RTM_GETTFILTER, filters_of(kAnyPriority), take));
    return count;
  }

  // In place of the first entry if that is tidegate's and can be replaced, and otherwise before it.
  [[nodiscard]] absl::Status put_first(const Fd& program, std::uint32_t first_handle = kFirstHandle) {
    const Entry* const earlier = !entries_.empty() && entries_.front().own ? &entries_.front() : nullptr;
    TIDEGATE_TRY(has_tcx_ ? put_at_tcx(program, earlier) : put_at_clsact(program, earlier, first_handle));
    return read();
  }

  [[nodiscard]] absl::Status remove(const Entry& entry) const {
    const bpf_tc_hook clsact = clsact_hook();
    const bpf_tc_opts filter = filter_with(entry.handle);
    const bool is_removed = has_tcx_ ? detach_by_number(hook_.device, tcx_type(), entry.id)
                                     : bpf_tc_detach(&clsact, &filter) == 0;
    return is_removed ? absl::OkStatus() : errno_status("cannot detach");
  }

  [[nodiscard]] absl::Status remove_own(std::size_t from) {
    for (const Entry& entry : std::span(entries_).subspan(std::min(from, entries_.size()))) {
      if (entry.own) TIDEGATE_TRY(remove(entry));
    }
    return read();
  }

  // The older kind of qdisc takes filters for both sides, and puts them all on the incoming one.
  [[nodiscard]] absl::Status check_own_side() const {
    if (has_tcx_ || is_incoming() ||
        (!entries_.empty() && entries_.front().id != Hook{hook_.device, Hook::Side::kIncoming}.first_id()))
      return absl::OkStatus();
    bool is_older = false;
    const auto take = [&](const tcmsg& qdisc, std::string_view attributes) {
      is_older |= qdisc.tcm_ifindex == hook_.device &&
                  netlink::text_of(netlink::find_attribute(attributes, TCA_KIND)) == "ingress";
    };
    TIDEGATE_TRY(netlink::list(RTM_GETQDISC, tcmsg{.tcm_ifindex = hook_.device}, take));
    return is_older ? absl::FailedPreconditionError("replace its `ingress` qdisc by `clsact`")
                    : absl::OkStatus();
  }

 private:
  [[nodiscard]] bool is_incoming() const { return hook_.side == Hook::Side::kIncoming; }
  [[nodiscard]] bpf_attach_type tcx_type() const {
    return static_cast<bpf_attach_type>(is_incoming() ? kTcxIngress : kTcxEgress);
  }

  // libbpf refuses options whose padding is not zero, so these two sizes end with the last field that is
  // used.
  [[nodiscard]] bpf_tc_hook clsact_hook() const {
    return {.sz = offsetof(bpf_tc_hook, parent),
            .ifindex = hook_.device,
            .attach_point = is_incoming() ? BPF_TC_INGRESS : BPF_TC_EGRESS};
  }
  [[nodiscard]] static bpf_tc_opts filter_with(std::uint32_t handle) {
    return {.sz = offsetof(bpf_tc_opts, priority) + sizeof kFirstPriority,
            .handle = handle,
            .priority = kFirstPriority};
  }

  [[nodiscard]] tcmsg filters_of(std::uint32_t priority) const {
    return {.tcm_ifindex = hook_.device,
            .tcm_parent = TC_H_MAKE(TC_H_CLSACT, is_incoming() ? TC_H_MIN_INGRESS : TC_H_MIN_EGRESS),
            .tcm_info = priority << 16U};
  }

  [[nodiscard]] absl::Status read_filters() {
    using netlink::find_attribute, netlink::value_of;
    const tcmsg question = filters_of(kFirstPriority);
    return netlink::list(RTM_GETTFILTER, question, [&](const tcmsg& filter, std::string_view attributes) {
      if (filter.tcm_handle == 0 || netlink::text_of(find_attribute(attributes, TCA_KIND)) != "bpf" ||
          value_of<std::uint32_t>(find_attribute(attributes, TCA_CHAIN)) != 0)
        return;
      const std::string_view id = find_attribute(find_attribute(attributes, TCA_OPTIONS), TCA_BPF_ID);
      entries_.push_back({value_of<std::uint32_t>(id), filter.tcm_handle});
    });
  }

  [[nodiscard]] absl::Status put_at_tcx(const Fd& program, const Entry* earlier) const {
    const bool replaces = earlier != nullptr && earlier->own.code;
    const struct bpf_prog_attach_opts options{.sz = sizeof options,
                                              .flags = replaces ? BPF_F_REPLACE : kAttachFirst,
                                              .replace_prog_fd = replaces ? earlier->own.code.get() : 0};
    if (bpf_prog_attach_opts(program.get(), hook_.device, tcx_type(), &options) != 0)
      return errno_status("cannot attach at tcx");
    return absl::OkStatus();
  }

  [[nodiscard]] absl::Status put_at_clsact(const Fd& program, const Entry* earlier,
                                           std::uint32_t unused) const {
    bpf_tc_hook clsact = clsact_hook();
    const int error = entries_.empty() ? bpf_tc_hook_create(&clsact) : -EEXIST;
    if (error != 0 && error != -EEXIST) return errno_status("the kernel has neither tcx nor clsact");
    if (error != 0) TIDEGATE_TRY(check_own_side());
    while (std::ranges::count(entries_, unused, &Entry::handle) > 0) ++unused;
    bpf_tc_opts filter = filter_with(earlier != nullptr ? earlier->handle : unused);
    filter.prog_fd = program.get();
    filter.flags = BPF_TC_F_REPLACE;
    if (bpf_tc_attach(&clsact, &filter) == 0) return absl::OkStatus();
    return errno_status("cannot add a tc filter of priority 1, which filters of other kinds must leave free");
  }

  Hook hook_;
  bool has_tcx_ = false;
  std::vector<Entry> entries_;
};

}  // namespace

absl::StatusOr<Fd> load_idle_program(const char* name) {
  const std::array<bpf_insn, 2> go_on = {
      {{.code = BPF_ALU64 | BPF_MOV, .imm = TC_ACT_UNSPEC}, {.code = BPF_JMP | BPF_EXIT}}};
  Fd program(bpf_prog_load(BPF_PROG_TYPE_SCHED_CLS, name, "", go_on.data(), go_on.size(), nullptr));
  if (!program) return errno_status("cannot load a BPF program");
  return program;
}

absl::Status Hook::attach(const Fd& program, const Fd& stand_in) const {
  Chain chain(*this);
  TIDEGATE_TRY(chain.read());
  const auto place = std::ranges::find(chain.entries(), id_of(program), &Entry::id);
  if (place != chain.entries().end() && place != chain.entries().begin()) {
    // A program can be in a chain only once, and the chain must not be without one meanwhile.
    if (chain.entries().front().id != id_of(stand_in)) TIDEGATE_TRY(chain.put_first(stand_in));
    TIDEGATE_TRY(chain.remove_own(1));
  }
  if (first_id() != id_of(program)) TIDEGATE_TRY(chain.put_first(program));
  return chain.remove_own(1);
}

absl::Status Hook::try_out() const {
  TIDEGATE_ASSIGN(const Fd trial, load_idle_program("trial"));
  Chain chain(*this);
  TIDEGATE_TRY(chain.read());
  if (std::ranges::any_of(chain.entries(), [](const Entry& entry) { return static_cast<bool>(entry.own); }))
    return chain.check_own_side();
  TIDEGATE_TRY(chain.put_first(trial, kTrialHandle));
  absl::Status status;
  for (const Entry& entry : chain.entries()) {
    if (entry.id == id_of(trial)) status.Update(chain.remove(entry));
  }
  return status;
}

bool Hook::is_tcx() const {
  Chain chain(*this);
  chain.read_ids().IgnoreError();
  return chain.has_tcx();
}

std::uint32_t Hook::first_id() const {
  Chain chain(*this);
  return chain.read_ids().ok() && !chain.entries().empty() ? chain.entries().front().id : 0;
}

absl::StatusOr<std::size_t> Hook::count_all() const { return Chain(*this).count(); }

OwnProgram Hook::own_program() const {
  Chain chain(*this);
  if (!chain.read_ids().ok()) return {};
  for (const Entry& entry : chain.entries()) {
    if (OwnProgram program = find_own_program(entry.id)) return program;
  }
  return {};
}

absl::Status Hook::detach() const {
  Chain chain(*this);
  TIDEGATE_TRY(chain.read());
  return chain.remove_own(0);
}

}  // namespace tidegate::attach
