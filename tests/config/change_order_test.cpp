// What packets would meet on a server between any two writes of a change.
#include "config/feed.h"

namespace tidegate::test {
namespace {

constexpr std::uint32_t kFirst = 0x0a000000;
constexpr std::uint32_t kBlocks = 3;  // Of four addresses.
constexpr std::size_t kGroups = 5;

// What a packet of one address meets.
struct Way {
  std::uint64_t payer = 0;  // Its group's serial.
  std::array<Rate, 2> caps{kUnlimited, kUnlimited};
  bool is_exempt = false;
};

class ChangeOrder : public Feed {
 protected:
  ChangeOrder() {
    run(100ms);
    server.before_update = [this] { look(); };
    server.client.addresses().watch([this] { look(); });
  }

  // Every group anew, at every rank. The first has the `ballast` too.
  std::vector<ImportRow> random_rows(std::size_t ballast) {
    std::vector<ImportRow> rows;
    for (std::size_t group = 0; group < kGroups; ++group) {
      if (group == 0 || random.below(6) > 0) rows.push_back({fmt::format("g{}", group), random_limits()});
    }
    const bool has_scopes = random.below(3) > 0;
    for (std::size_t rank = 0; rank < Scope::kRanks; ++rank) {
      for (std::uint32_t block = 0; block < kBlocks && (has_scopes || rank == Scope::kPlain); ++block) {
        const std::uint8_t length = random.below(2) == 0 ? 30 : 32;
        for (std::uint32_t host = 0; host < (length == 30 ? 1 : 4); ++host) {
          const Address base =
              Address::ipv4(kFirst + 4 * block + host).in(Scope::on(1).at_rank(rank).value());
          if (random.below(2) == 0) add_member({base, length}, rows[random.below(rows.size())].spec);
        }
      }
    }
    const std::uint64_t first = random.below(1U << 30U);
    for (std::size_t i = 0; i < ballast; ++i)
      append_member(*rows[0].spec.mutable_members(), Prefix::single(Address::ipv6(first + i, 1)));
    return rows;
  }

  // Some groups are deleted and made again, so their slots get new serials.
  wire::Command batch_of(const std::vector<ImportRow>& rows) {
    std::vector<wire::GroupChange> changes;
    for (const GroupPtr& group : replicas[0].machine->list("", kGroups)) {
      if (std::ranges::count(rows, group->name, &ImportRow::name) == 0 || random.below(8) == 0)
        changes.push_back(erase(group->name));
    }
    for (const ImportRow& row : rows) *changes.emplace_back(named(row.name)).mutable_put() = row.spec;
    return stamped(batch(changes));
  }

  static wire::Command stamped(wire::Command command) {
    command.set_rules(kPresentRules);
    return command;
  }

  void expect_no_hole(int rounds, const std::function<void()>& change) {
    for (int round = 0; round < rounds && !HasFailure(); ++round) {
      SCOPED_TRACE(round);
      const std::vector<Way> before = ways();
      seen_.clear();
      change();
      for (int i = 0; i < 3000 && server.client.version() != replicas[0].machine->version(); ++i) run(1ms);
      run(2ms);
      const std::vector<Way> after = ways();
      expect_payers_of_replicas(after);
      EXPECT_GT(seen_.size(), 1);
      for (const std::vector<Way>& meanwhile : seen_) {
        for (std::size_t i = 0; i < before.size() && !HasFailure(); ++i) {
          SCOPED_TRACE(i);
          expect_between(before[i], meanwhile[i], after[i]);
        }
      }
    }
  }

  Server& server = servers[0];

 private:
  static void expect_between(const Way& before, const Way& meanwhile, const Way& after) {
    for (std::size_t direction = 0; direction < 2; ++direction) {
      EXPECT_LE(meanwhile.caps[direction].bits_per_second,
                std::max(before.caps[direction], after.caps[direction]).bits_per_second);
    }
    EXPECT_LE(meanwhile.is_exempt, before.is_exempt || after.is_exempt);
    if (std::ranges::max(meanwhile.caps) == kBlocked) return;
    EXPECT_TRUE(meanwhile.payer == before.payer || meanwhile.payer == after.payer);
  }

  std::uint64_t random_cap(bool may_block) {
    constexpr std::array kCaps = {Rate{10 * kMbps}, Rate{20 * kMbps}, kUnlimited, kBlocked};
    return kCaps.at(random.below(may_block ? 4 : 3)).bits_per_second;
  }

  wire::GroupSpec random_limits() {
    wire::GroupSpec limits;
    limits.set_may_be_unlimited(true);
    limits.set_exempt(random.below(8) == 0);
    limits.set_shadow(!limits.exempt() && random.below(6) == 0);
    limits.set_ingress_cap(limits.exempt() ? kUnlimited.bits_per_second : random_cap(!limits.shadow()));
    limits.set_egress_cap(limits.exempt() ? kUnlimited.bits_per_second : random_cap(!limits.shadow()));
    return limits;
  }

  void add_member(Prefix member, wire::GroupSpec& group) {
    append_member(*group.mutable_members(), member);
    if (group.exempt() || random.below(2) == 0) return;
    if (random.below(2) == 0) member = Prefix::single(member.base);
    wire::CeilingSpec& ceiling = *group.add_ceilings();
    append_member(*ceiling.mutable_member(), member);
    ceiling.set_ingress_cap(random_cap(!group.shadow()));
    ceiling.set_egress_cap(10 * kMbps);
  }

  // By the limits that are in force.
  [[nodiscard]] Way way_of(const Address& address) const {
    Way way;
    for (GroupId slot = server.client.addresses().find(address); slot != kNoGroup;) {
      const GroupLimits& limits = server.limits[slot];
      EXPECT_NE(limits, GroupLimits{}) << "an address leads to a slot that is closed";
      if (!limits.shadow) std::ranges::transform(way.caps, limits.caps, way.caps.begin(), std::ranges::min);
      way.payer = limits.serial;
      way.is_exempt = limits.mode == Mode::kExempt;
      slot = limits.parent;
    }
    return way;
  }

  static std::vector<Address> addresses() {
    std::vector<Address> all;
    for (std::uint32_t host = 0; host < 4 * kBlocks; ++host) {
      for (const std::uint32_t network : {1, 2})
        all.push_back(Address::ipv4(kFirst + host).in(Scope::on(network)));
    }
    return all;
  }

  [[nodiscard]] std::vector<Way> ways() const {
    std::vector<Way> all;
    for (const Address& address : addresses()) all.push_back(way_of(address));
    return all;
  }

  void expect_payers_of_replicas(const std::vector<Way>& found) const {
    const ConfigMachine& machine = *replicas[0].machine;
    for (std::size_t i = 0; const Address& address : addresses()) {
      const GroupPtr group = machine.find(machine.as_held(Prefix::single(address)).base);
      EXPECT_EQ(found[i++].payer, group ? group->limits.serial : 0);
      if (group) EXPECT_EQ(server.limits[group->id], group->limits);
    }
  }

  void look() { seen_.push_back(ways()); }

  std::vector<std::vector<Way>> seen_;
};

TEST_F(ChangeOrder, ALightChangeLeavesNoAddressFreerThanBeforeAndAfter) {
  expect_no_hole(500, [&] { ASSERT_EQ(commit(batch_of(random_rows(0))).message(), ""); });
}

TEST_F(ChangeOrder, NorDoesAHeavyOne) {
  expect_no_hole(20, [&] { ASSERT_EQ(commit(batch_of(random_rows(kLightWeight + 1))).message(), ""); });
}

TEST_F(ChangeOrder, NorDoesAnImport) {
  expect_no_hole(200, [&] {
    Import import(random_rows(0), ImportMode::kReplace, stamped({}));
    while (!import.done()) import.on_result(commit(import.next_command()));
    ASSERT_EQ(import.result().message(), "");
  });
}

// So many changes go by that slots pass to other groups.
TEST_F(ChangeOrder, NorDoesASnapshot) {
  expect_no_hole(50, [&] {
    cut_off = {server_id(0), server_id(1), server_id(2)};
    for (int i = 0; i < 10; ++i) commit(batch_of(random_rows(0)));
    for (Replica& replica : replicas) restart(replica);
    cut_off.erase(server_id(0));
  });
}

}  // namespace
}  // namespace tidegate::test
