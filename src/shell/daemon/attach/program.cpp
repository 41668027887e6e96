#include "daemon/attach/program.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <cstdio>
#include <system_error>

#include "base/status.h"
#include "daemon/attach/pins.h"
#include "net/secrets.h"
#include "packet/table_arena.h"

asm(".pushsection .rodata\n"
    ".balign 8\n"
    "tidegate_bpf_start: .incbin \"" TIDEGATE_BPF_OBJECT
    "\"\n"
    "tidegate_bpf_end:\n"
    ".popsection");
// NOLINTNEXTLINE(readability-identifier-naming): the labels above.
extern "C" [[gnu::visibility("hidden")]] const char tidegate_bpf_start[], tidegate_bpf_end[];

namespace tidegate::attach {
namespace {

constexpr std::uint32_t kMostOwnAddresses = 65'536;
constexpr std::uint32_t kMostDevices = 65'536;

absl::Status refusal(std::string_view what) {
  if (errno != EPERM) return errno_status(what);
  return absl::PermissionDeniedError(std::string(what) +
                                     ": attaching takes root, or CAP_BPF, CAP_PERFMON and CAP_NET_ADMIN");
}

absl::StatusOr<Fd> make_map(bpf_map_type type, const char* name, std::uint32_t key_bytes,
                            std::uint32_t value_bytes, std::uint32_t count) {
  const bpf_map_create_opts options{
      .sz = sizeof options, .map_flags = type == BPF_MAP_TYPE_ARRAY ? BPF_F_MMAPABLE : BPF_F_NO_PREALLOC};
  Fd map(bpf_map_create(type, name, key_bytes, value_bytes, count, &options));
  if (!map) return refusal("cannot make a BPF map");
  return map;
}

// The kernel clears a new map without giving up its processor. In a virtual machine whose host has yet to
// back that memory, this takes 2 ms for each MB, so a daemon that runs there would lose its lease. The next
// map gets the memory of these small ones.
void warm_up_memory(std::size_t bytes) {
  constexpr std::size_t kPieceBytes = std::size_t{4} << 20U;
  std::vector<absl::StatusOr<Fd>> pieces;
  while (pieces.size() * kPieceBytes < bytes)
    pieces.push_back(make_map(BPF_MAP_TYPE_ARRAY, "tidegate_piece", 4, kPieceBytes, 1));
}

absl::StatusOr<Fd> make_page(std::size_t cores) {
  return make_map(BPF_MAP_TYPE_ARRAY, "tidegate_page", 4, sizeof(CapPage), kFirstCorePage + cores);
}

// The kernel learns the pages' shape from a sample.
absl::StatusOr<Fd> make_page_map(std::size_t cores) {
  TIDEGATE_ASSIGN(const Fd sample, make_page(cores));
  const bpf_map_create_opts options{.sz = sizeof options,
                                    .inner_map_fd = static_cast<std::uint32_t>(sample.get())};
  Fd map(bpf_map_create(BPF_MAP_TYPE_ARRAY_OF_MAPS, "tidegate_pages", 4, 4, kMostPages, &options));
  if (!map) return refusal("cannot make a BPF map");
  return map;
}

// At a multiple of `alignment`.
absl::StatusOr<void*> map_memory(const Fd& map, std::size_t bytes, std::size_t alignment) {
  std::size_t space = bytes + alignment;
  void* place = mmap(nullptr, space, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (place != MAP_FAILED) {
    place = mmap(std::align(alignment, bytes, place, space), bytes, PROT_READ | PROT_WRITE,
                 MAP_SHARED | MAP_FIXED, map.get(), 0);
  }
  if (place == MAP_FAILED) return errno_status("cannot map the memory of a BPF map");
  return place;
}

// libbpf warns that it cannot use the C++ types that the object describes, which it does not need.
int print_program_warnings(libbpf_print_level level, const char* format, va_list arguments) {
  return level == LIBBPF_WARN && std::string_view(format).starts_with("libbpf: prog ")
             ? std::vfprintf(stderr, format, arguments)
             : 0;
}

// See bpf/own_packets.h.
std::uint64_t own_namespace() {
  const std::array<bpf_insn, 2> ask = {
      {{.code = BPF_JMP | BPF_CALL, .imm = BPF_FUNC_get_netns_cookie}, {.code = BPF_JMP | BPF_EXIT}}};
  std::uint64_t number = 0;
  socklen_t size = sizeof number;
  if (Fd(bpf_prog_load(BPF_PROG_TYPE_SCHED_CLS, "trial", "", ask.data(), ask.size(), nullptr)))
    getsockopt(Fd(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)).get(), SOL_SOCKET, SO_NETNS_COOKIE, &number,
               &size);
  return number;
}

absl::Status load_code(Program& program, bool has_uplinks) {
  libbpf_set_print(print_program_warnings);
  const std::unique_ptr<bpf_object, decltype(&bpf_object__close)> object(
      bpf_object__open_mem(tidegate_bpf_start, tidegate_bpf_end - tidegate_bpf_start, nullptr),
      bpf_object__close);
  if (!object) return errno_status("cannot read the BPF program");
  const auto use = [&](const char* name, const Fd& map) {
    return bpf_map__reuse_fd(bpf_object__find_map_by_name(object.get(), name), map.get()) == 0;
  };
  // Linux cuts the second name to kSideInName, so no later daemon takes an uplink for a members' port.
  const std::array port_in_names = {"tidegate_in", "tidegate_unwrap_at_uplink"};
  bpf_program__set_autoload(
      bpf_object__find_program_by_name(object.get(), port_in_names[has_uplinks ? 0 : 1]), false);
  const std::uint64_t own = own_namespace();
  if (bpf_map__set_initial_value(bpf_object__find_map_by_name(object.get(), ".rodata.own"), &own,
                                 sizeof own) != 0 ||
      !use(".bss", program.shared_map) || !use("cores", program.core_map) ||
      !use("cap_pages", program.page_map) || !use("own_addresses", program.own_address_map) ||
      !use("routes", program.route_map) || !use("devices", program.device_map) ||
      bpf_object__load(object.get()) != 0) {
    return refusal("the kernel refuses the BPF program");
  }
  const auto take = [&](const char* name) {
    const int fd = bpf_program__fd(bpf_object__find_program_by_name(object.get(), name));
    return required(fcntl(fd, F_DUPFD_CLOEXEC, 0), "cannot keep the BPF program");
  };
  program.port_in = take(port_in_names[has_uplinks ? 1 : 0]);
  program.port_out = take("tidegate_out");
  program.side_in = take(kSideInName);
  program.side_out = take("tidegate_exit");
  program.incoming_stand_in = take("tidegate_no_in");
  program.outgoing_stand_in = take("tidegate_no_out");
  program.reminder_filter = take("tidegate_remind");
  program.notice_filter = take("tidegate_notice");
  program.probe_filter = take("tidegate_wire");
  program.wait_filter = take("tidegate_waits");
  program.early = take("tidegate_xdp");
  program.returning = take("tidegate_back");
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Program> Program::load(bool has_uplinks) {
  const int cores = libbpf_num_possible_cpus();
  if (cores <= 0) return errno_status("cannot count the processors in /sys/devices/system/cpu/possible");
  warm_up_memory(sizeof(SharedMemory));
  Program program;
  TIDEGATE_ASSIGN(program.shared_map,
                  make_map(BPF_MAP_TYPE_ARRAY, "tidegate_shared", 4, sizeof(SharedMemory), 1));
  TIDEGATE_ASSIGN(program.core_map,
                  make_map(BPF_MAP_TYPE_ARRAY, "tidegate_cores", 4, sizeof(CoreMemory), cores));
  TIDEGATE_ASSIGN(program.page_map, make_page_map(cores));
  TIDEGATE_ASSIGN(program.own_address_map,
                  make_map(BPF_MAP_TYPE_LPM_TRIE, "tidegate_own", sizeof(TrieKey), 1, kMostOwnAddresses));
  // With room for old and new routes while they change.
  TIDEGATE_ASSIGN(program.route_map, make_map(BPF_MAP_TYPE_LPM_TRIE, "tidegate_routes", sizeof(TrieKey),
                                              sizeof(XdpRoute), 4 * kXdpRoutes));
  TIDEGATE_ASSIGN(program.device_map, make_map(BPF_MAP_TYPE_HASH, "tidegate_facts", sizeof(Place),
                                               sizeof(DeviceFacts), kMostDevices));
  TIDEGATE_TRY(load_code(program, has_uplinks));

  TIDEGATE_ASSIGN(void* const shared, map_memory(program.shared_map, sizeof(SharedMemory), kTableBytes));
  TIDEGATE_ASSIGN(void* const first_core,
                  map_memory(program.core_map, cores * sizeof(CoreMemory), alignof(CoreMemory)));
  program.shared = static_cast<SharedMemory*>(shared);
  program.cores = {static_cast<CoreMemory*>(first_core), static_cast<std::size_t>(cores)};
  for (std::uint32_t number = 0; number < program.cores.size(); ++number) {
    program.cores[number].page_item = kFirstCorePage + number;
    program.cores[number].layout = UsageNotes::kLayout;
    program.cores[number].random = random_seed();
  }
  TIDEGATE_ASSIGN(program.first_pages, program.add_pages(0));
  program.shared->has_uplinks = has_uplinks;
  program.shared->stamp_key = random_seed();
  program.shared->blocked_terms.flags.set(LaneTerms::kBlocked);
  std::construct_at(&program.shared->bulletin);
  std::construct_at(&program.shared->deadlines);
  table_arena::open(program.shared->table, program.shared->blocks_outside_table);
  return program;
}

absl::Status Program::describe(Place place, DeviceFacts facts) const {
  Published<std::uint16_t>& possible = wrapped_at(shared->possible_traits, place.device);
  possible.update(possible.get() | facts.traits);
  if ((facts.traits & kEncrypts) != 0) shared->has_wireguard.update(true);
  if ((facts.traits & kWraps) != 0 && shared->print_need.get() == PrintNeed::kNoTunnel)
    shared->print_need.set(PrintNeed::kUnknown);
  if (bpf_map_update_elem(device_map.get(), &place, &facts, BPF_ANY) != 0)
    return errno_status("cannot tell the programs of a device");
  return absl::OkStatus();
}

void Program::forget(Place place) const { bpf_map_delete_elem(device_map.get(), &place); }

std::uint64_t Program::traits_of(int device) const {
  const Place place{device};
  DeviceFacts facts;
  if (wrapped_at(shared->possible_traits, device).get() != 0)
    bpf_map_lookup_elem(device_map.get(), &place, &facts);
  return facts.traits;
}

absl::Status Program::pin() const {
  for (const Fd* const code :
       {&port_in, &port_out, &side_in, &side_out, &incoming_stand_in, &outgoing_stand_in, &early, &returning})
    TIDEGATE_TRY(pin_program(*code));
  TIDEGATE_TRY(pin_map(shared_map));
  TIDEGATE_TRY(pin_map(core_map));
  return pin_map(page_map);
}

absl::StatusOr<Pages> Program::add_pages(std::uint32_t index) const {
  TIDEGATE_ASSIGN(Fd page, make_page(cores.size()));
  TIDEGATE_TRY(pin_map(page));
  const int descriptor = page.get();
  if (bpf_map_update_elem(page_map.get(), &index, &descriptor, BPF_ANY) != 0)
    return errno_status("cannot give the programs more memory");
  const std::size_t items = kFirstCorePage + cores.size();
  TIDEGATE_ASSIGN(void* const first, map_memory(page, items * sizeof(CapPage), alignof(CapPage)));
  return Pages{std::make_shared<Fd>(std::move(page)), {static_cast<CapPage*>(first), items}};
}

void map_over(void* address, const Fd& map, const void* start, std::span<const std::byte> part) {
  const off_t offset = part.data() - static_cast<const std::byte*>(start);
  if (mmap(address, part.size(), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED | MAP_POPULATE, map.get(),
           offset) == MAP_FAILED)
    throw std::system_error(errno, std::generic_category(), "cannot share the lanes with the kernel");
}

}  // namespace tidegate::attach
