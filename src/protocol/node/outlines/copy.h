#pragma once

#include <cstdint>
#include <memory>

#include "ledger/outline.h"
#include "wire/lease.pb.h"

namespace tidegate {

// One replica's copy of one shard's outlines, as it follows that shard's OutlineLog.
class OutlineCopy {
 public:
  // Where the copy of the last owner's log ended, unless another may have owned the shard since.
  struct Last {
    Ballot ballot = 0;
    std::uint64_t position = 0;
    std::shared_ptr<const OutlineBook> book;  // Null unless it was whole.
  };

  // Forgets all. No earlier copy of this replica has had `name`, so only later messages can fill this one.
  explicit OutlineCopy(std::uint64_t name) : name_(name) {}

  // The message's ballot must be the highest that this replica has promised. It confirmed `before` last
  // before that one.
  void receive(const wire::Outlines& message, Ballot before, wire::OutlineReceipt& receipt);

  [[nodiscard]] Ballot ballot() const { return ballot_; }
  [[nodiscard]] const Last& last() const { return last_; }

 private:
  std::uint64_t name_;
  Ballot ballot_ = 0;
  std::uint64_t position_ = 0;  // Of the next entry; 0 until it has begun.
  std::uint64_t whole_from_ = 0;
  OutlineBook book_;
  Last last_;
};

void write(const OutlineEntry& entry, wire::Outlines::Entry& out);

}  // namespace tidegate
