#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

#include "enforce/debt_note.h"

namespace tidegate {

// The notes of a server's gates. It starts as zero bytes, and only as many pages are touched as there have
// been gates at once.
struct DebtPages {
  [[nodiscard]] std::span<const DebtNote> used() const { return std::span(notes).first(count); }

  std::atomic<std::uint32_t> count;
  std::array<DebtNote, 2 * (std::size_t{kMaxGroups} + 1)> notes;
};

// Gives each gate one of those.
class DebtBook {
 public:
  explicit DebtBook(DebtPages& pages) : pages_(pages) {}

  [[nodiscard]] DebtNote& open(CapId cap) {
    if (unused_.empty()) unused_.push_back(&pages_.notes.at(pages_.count++));
    DebtNote& note = *unused_.back();
    unused_.pop_back();
    note.tokens_paid_by = kLongAgo;
    note.cap = cap;
    return note;
  }

  // For a gate that owes nothing.
  void close(DebtNote& note) {
    note.cap = 0;
    unused_.push_back(&note);
  }

 private:
  DebtPages& pages_;
  std::vector<DebtNote*> unused_;
};

}  // namespace tidegate
