#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/address.h"
#include "base/group.h"
#include "packet/header.h"
#include "packet/quiescence.h"
#include "packet/table_plan.h"
#include "packet/verdict.h"

namespace tidegate {

struct AddressIndex;

// Of neither family, so no table has it. It stands for an end of a packet that is not to be charged.
inline constexpr Address kNoAddress{Family{2}};

// Maps addresses to groups. Its prefixes must be disjoint within each scope, which the allocators see to.
// An address is looked up on its network, by Scope::Rank. An IPv4-mapped one is looked up as IPv4.
//
// No call stalls: tables are resized a little with each update. One control thread makes all calls but find()
// and classify(). Any number of others may make those two meanwhile, each as a reader of quiescence(). They
// take no lock, and go on however long the control thread stops, even inside an update. Each address is found
// as it was at some moment of the call.
class AddressTable {
 public:
  AddressTable();
  ~AddressTable();
  AddressTable(const AddressTable&) = delete;
  AddressTable& operator=(const AddressTable&) = delete;

  // The control thread should call its reclaim() now and then, to free what readers held during the last
  // updates.
  [[nodiscard]] Quiescence& quiescence() const { return *quiescence_; }

  // Lets another thread make `updates` in the control thread's place. Until it returns, that one may only
  // look up addresses and use quiescence(). It must then retire what this returns.
  [[nodiscard]] Garbage update_from_afar(absl::FunctionRef<void()> updates);

  // Does some milliseconds of the growing that `room` needs. False once there is none left.
  bool grow_for(const TableRoom& room);

  // Gives an empty table its final shape, which saves most of the work of filling it.
  void prepare(const TablePlan& plan);

  // Starts reading what insert() or erase() will need. Call it a few dozen updates ahead.
  void prefetch(const Prefix& prefix) const;

  // Adds a prefix, or gives the very same prefix to another group.
  void insert(const Prefix& prefix, GroupId group);

  // Removes a prefix exactly as it was inserted. Forbid shrinking if as many are about to come.
  void erase(const Prefix& prefix, bool may_shrink = true);

  // A ceiling's addresses are found in its slot in place of their group, `parent`. Ceilings must be disjoint.
  // Only the packets of a group that has or had one pay for the second look-up.
  void insert_ceiling(const Prefix& prefix, GroupId slot, GroupId parent);
  void erase_ceiling(const Prefix& prefix);

  // Runs `updates`, which erases the members in `leaving` and the ceilings in `leaving_ceilings`, and inserts
  // others. Until it returns, an address that has no new group or ceiling is found in its old one. So that
  // each goes straight from its old slot to its new one, insert lower ranks first, and in each rank its
  // ceilings.
  void regroup(std::vector<Prefix> leaving, absl::FunctionRef<void()> updates,
               std::vector<Prefix> leaving_ceilings = {}) {
    bridge_ranks(0, leaving, leaving_ceilings, updates);
  }

  // Takes on all that `next` holds, at one instant. `next` is left with the old memory, and may only be
  // destroyed.
  void replace_with(AddressTable& next);

  // For tests of what other threads can see: calls `look` after each single update.
  void watch(std::function<void()> look) const { look_ = std::move(look); }

  // kNoGroup for an address in no group.
  [[nodiscard]] GroupId find(const Address& address) const;

  // Whether it has had a member that is not plain.
  [[nodiscard]] bool has_scopes() const;

  // A packet's address as its member has it: on the packet's network only if the member names that. Any
  // reader may call these two.
  [[nodiscard]] Address as_member(const Address& address) const;

  // Where the kernel's look-ups start. The pointer stays in one place for as long as the table lasts.
  [[nodiscard]] const AddressIndex* const& index() const { return *visible_; }

  // Fills charges[i] from packets[i]. Several times as fast as find() from about 16 packets a call, because
  // the waits for memory overlap.
  void classify(std::span<const PacketHeader> packets, std::span<Charge> charges) const;

  // To copy a table, prepare() an empty one with its plan(), and insert all that scan() passes on. Those are
  // pieces of the prefixes that went in, but erasing such a prefix from the copy removes its pieces.
  // The pieces of ceilings come with their slots.
  [[nodiscard]] TablePlan plan() const;

  // Passes on little more than `limit` pieces, and returns where to go on, or nothing at the end. Start from
  // 0, and start again after an update.
  using Visit = std::function<void(const Prefix& piece, GroupId group)>;
  [[nodiscard]] std::optional<std::uint32_t> scan(std::uint32_t from, std::size_t limit,
                                                  const Visit& visit) const;

  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  struct Families;

  void update(Families& families, absl::FunctionRef<void()> change);

  void bridge_ranks(std::size_t rank, std::span<Prefix> members, std::span<Prefix> ceilings,
                    absl::FunctionRef<void()> updates);
  void bridge(std::size_t rank, bool of_ceilings, std::span<Prefix> leaving,
              absl::FunctionRef<void()> updates);

  std::shared_ptr<Families> families_;
  std::shared_ptr<const AddressIndex*> visible_;
  std::unique_ptr<Quiescence> quiescence_;
  Garbage* withheld_ = nullptr;
  mutable std::function<void()> look_;
};

}  // namespace tidegate
