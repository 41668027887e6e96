#include "daemon/attach/hook.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>

#include <array>
#include <span>

#include "base/status.h"

namespace tidegate::attach {
namespace {

// From Linux 6.6, which is newer than Debian 12's headers.
constexpr int kTcxIngress = 46;
constexpr int kTcxEgress = 47;
constexpr std::uint32_t kAttachFirst = 1U << 3U;
constexpr std::size_t kMostTcxPrograms = 64;

constexpr std::uint32_t kFilterHandle = 0x7467;  // "tg"
constexpr std::uint32_t kFirstPriority = 1;

bpf_prog_info info_of(const Fd& program) {
  bpf_prog_info info{};
  std::uint32_t bytes = sizeof info;
  bpf_obj_get_info_by_fd(program.get(), &info, &bytes);
  return info;
}

bpf_attach_type tcx_type(const Hook& hook) {
  return static_cast<bpf_attach_type>(hook.side == Hook::Side::kIncoming ? kTcxIngress : kTcxEgress);
}

bool has_tcx(const Hook& hook) {
  std::uint32_t count = 0;
  return bpf_prog_query(hook.device, tcx_type(hook), 0, nullptr, nullptr, &count) != -EINVAL;
}

// No descriptor if tidegate has no program there.
absl::StatusOr<Fd> find_at_tcx(const Hook& hook) {
  std::array<std::uint32_t, kMostTcxPrograms> ids{};
  std::uint32_t count = ids.size();
  if (bpf_prog_query(hook.device, tcx_type(hook), 0, nullptr, ids.data(), &count) != 0)
    return errno_status("cannot list its BPF programs");
  for (const std::uint32_t id : std::span(ids).first(count)) {
    Fd program(bpf_prog_get_fd_by_id(id));
    if (!program && errno != ENOENT)
      return errno_status("cannot look at its BPF programs, which takes CAP_SYS_ADMIN");
    if (program && std::string_view(info_of(program).name).starts_with("tidegate_")) return program;
  }
  return Fd();
}

// libbpf refuses options whose padding is not zero, so these two sizes end with the last field that is used.
bpf_tc_hook clsact_of(const Hook& hook) {
  return {.sz = offsetof(bpf_tc_hook, parent),
          .ifindex = hook.device,
          .attach_point = hook.side == Hook::Side::kIncoming ? BPF_TC_INGRESS : BPF_TC_EGRESS};
}

bpf_tc_opts own_filter() {
  return {.sz = offsetof(bpf_tc_opts, priority) + sizeof kFirstPriority,
          .handle = kFilterHandle,
          .priority = kFirstPriority};
}

absl::Status attach_at_clsact(const Hook& hook, const Fd& program) {
  bpf_tc_hook clsact = clsact_of(hook);
  if (bpf_tc_hook_create(&clsact) != 0 && errno != EEXIST)
    return errno_status("the kernel has neither tcx nor clsact");
  bpf_tc_opts filter = own_filter();
  filter.prog_fd = program.get();
  filter.flags = BPF_TC_F_REPLACE;
  if (bpf_tc_attach(&clsact, &filter) != 0)
    return errno_status("cannot add a tc filter of priority 1, which filters of other kinds must leave free");
  return absl::OkStatus();
}

}  // namespace

std::uint32_t id_of(const Fd& program) { return info_of(program).id; }

absl::Status Hook::attach(const Fd& program) const {
  if (!has_tcx(*this)) return attach_at_clsact(*this, program);
  TIDEGATE_ASSIGN(const Fd earlier, find_at_tcx(*this));
  const struct bpf_prog_attach_opts options{.sz = sizeof options,
                                            .flags = earlier ? BPF_F_REPLACE : kAttachFirst,
                                            .replace_prog_fd = earlier ? earlier.get() : 0};
  if (bpf_prog_attach_opts(program.get(), device, tcx_type(*this), &options) != 0)
    return errno_status("cannot attach at tcx");
  return absl::OkStatus();
}

absl::StatusOr<std::uint32_t> Hook::attached_id() const {
  if (has_tcx(*this)) {
    TIDEGATE_ASSIGN(const Fd program, find_at_tcx(*this));
    return program ? id_of(program) : 0;
  }
  const bpf_tc_hook clsact = clsact_of(*this);
  bpf_tc_opts filter = own_filter();
  return bpf_tc_query(&clsact, &filter) == 0 ? filter.prog_id : 0;
}

absl::Status Hook::detach() const {
  TIDEGATE_ASSIGN(const std::uint32_t id, attached_id());
  if (id == 0) return absl::OkStatus();
  const bpf_tc_hook clsact = clsact_of(*this);
  const bpf_tc_opts filter = own_filter();
  const int error = has_tcx(*this)
                        ? bpf_prog_detach2(Fd(bpf_prog_get_fd_by_id(id)).get(), device, tcx_type(*this))
                        : bpf_tc_detach(&clsact, &filter);
  return error == 0 ? absl::OkStatus() : errno_status("cannot detach");
}

}  // namespace tidegate::attach
