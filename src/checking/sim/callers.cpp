#include "sim/callers.h"

#include <utility>

#include "config/state/members.h"

namespace tidegate::sim {
namespace {

// A register's value is its cap less this. Zero stands for "no such group".
constexpr std::uint64_t kBaseCap = 1'000'000'000;

constexpr std::uint32_t kFirstBystander = 0x0a00'0000;  // 10.0.0.0

std::string name_of(std::size_t index) { return fmt::format("register-{}", index); }

}  // namespace

void Callers::start(unsigned count, Duration time_between_calls, TrueTime until) {
  time_between_calls_ = time_between_calls;
  until_ = until;
  for (unsigned i = 0; i < count; ++i) think();
}

void Callers::think() {
  world_.events.call_after(world_.up_to(2 * time_between_calls_), [this] {
    if (world_.now() >= until_) return;
    const std::size_t index = world_.random.below(registers_.size());
    if (world_.random.chance(0.5)) {
      read(index, [this] { think(); });
    } else if (world_.random.chance(0.1)) {
      erase(index, [this] { think(); });
    } else {
      write(index, world_.random.chance(0.4), [this] { think(); });
    }
  });
}

void Callers::import_bystanders() {
  std::vector<ImportRow> rows(kMaxCommandChanges + 1);
  for (std::uint32_t i = 0; i < rows.size(); ++i) {
    rows[i].name = fmt::format("bystander-{}", i);
    rows[i].spec.set_ingress_cap(kBaseCap);
    rows[i].spec.set_egress_cap(kBaseCap);
    append_member(*rows[i].spec.mutable_members(), Prefix::single(Address::ipv4(kFirstBystander + i)));
  }
  world_.trace("IMPORT begun");
  admin_.import(std::move(rows), [this](const wire::CommandResult& result) {
    world_.trace("IMPORT answered at version {}: {}", result.version(), to_status(result).ToString());
  });
}

void Callers::read_all() {
  for (std::size_t index = 0; index < registers_.size(); ++index) read(index, [] {});
}

void Callers::read(std::size_t index, Then then) {
  const std::size_t call = open(index, {.kind = Call::Kind::kRead});
  admin_.read([this, index, call, then = std::move(then)](const ConfigMachine& state) {
    Register& target = registers_[index];
    const GroupPtr group = state.find(name_of(index));
    target.seen_value = group ? group->limits.cap(Direction::kIngress).bits_per_second - kBaseCap : 0;
    target.seen_version = group ? group->version : 0;
    target.history[call].value = target.seen_value;
    close(index, call);
    then();
  });
}

void Callers::write(std::size_t index, bool conditional, Then then) {
  const std::uint64_t value = ++last_value_;
  const std::size_t call = open(index, {.kind = conditional ? Call::Kind::kSwap : Call::Kind::kWrite,
                                        .value = value,
                                        .expected = registers_[index].seen_value});
  wire::Command command;
  wire::GroupChange& change = *command.mutable_groups()->add_changes();
  change.set_name(name_of(index));
  if (conditional) change.set_if_version(registers_[index].seen_version);
  change.mutable_put()->set_ingress_cap(kBaseCap + value);
  change.mutable_put()->set_egress_cap(kBaseCap);
  admin_.submit(std::move(command), [=, this, then = std::move(then)](const wire::CommandResult& result) {
    Register& target = registers_[index];
    const absl::Status status = to_status(result);
    if (status.ok()) {
      target.seen_value = value;
      target.seen_version = result.version();
    } else if (conditional) {
      target.history[call].kind = Call::Kind::kRefusedSwap;
    } else {
      world_.report({"refused call", status.ToString(), world_.now()});
    }
    close(index, call);
    then();
  });
}

// A refusal says that there was no such group, as a read would.
void Callers::erase(std::size_t index, Then then) {
  const std::size_t call = open(index, {.kind = Call::Kind::kWrite});
  wire::Command command;
  wire::GroupChange& change = *command.mutable_groups()->add_changes();
  change.set_name(name_of(index));
  change.set_erase(true);
  admin_.submit(std::move(command), [=, this, then = std::move(then)](const wire::CommandResult& result) {
    if (!to_status(result).ok()) registers_[index].history[call].kind = Call::Kind::kRead;
    close(index, call);
    then();
  });
}

std::size_t Callers::open(std::size_t index, Call call) {
  call.sent = world_.now();
  registers_[index].history.push_back(call);
  return registers_[index].history.size() - 1;
}

void Callers::close(std::size_t index, std::size_t call) {
  registers_[index].history[call].answered = world_.now();
  if (world_.tracing_messages())
    world_.trace("{}: {}", name_of(index), to_string(registers_[index].history[call]));
}

void Callers::check() const {
  for (std::size_t index = 0; index < registers_.size(); ++index) {
    if (const std::optional<Call> call = find_unexplained_call(0, registers_[index].history)) {
      world_.report({"linearizability",
                     fmt::format("no order explains {}'s {}", name_of(index), to_string(*call)),
                     call->answered});
    }
  }
}

std::size_t Callers::calls() const {
  std::size_t count = 0;
  for (const Register& each : registers_) count += each.history.size();
  return count;
}

}  // namespace tidegate::sim
