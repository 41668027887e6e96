#include "node/held_lines.h"

#include <algorithm>
#include <utility>

namespace tidegate {
namespace {

template <typename Item, typename Index>
Index take_slot(std::vector<Item>& items, std::vector<Index>& free) {
  if (free.empty()) {
    items.emplace_back();
    return static_cast<Index>(items.size() - 1);
  }
  const Index index = free.back();
  free.pop_back();
  return index;
}

}  // namespace

HeldLines::HeldLines() {
  lines_.reserve(kMaxHeldPackets);
  free_lines_.reserve(kMaxHeldPackets);
  packets_.reserve(kMaxHeldPackets);
  free_tickets_.reserve(kMaxHeldPackets);
  with_waiters_.reserve(kMaxHeldPackets);
}

HeldLines::Line* HeldLines::find(const Charge& charge) {
  for (std::uint16_t link = heads_[hash(charge.source, charge.destination)]; link != 0;
       link = lines_[link - 1].next) {
    Line& line = lines_[link - 1];
    if (line.source == charge.source && line.destination == charge.destination) return &line;
  }
  return nullptr;
}

std::size_t HeldLines::size_of(const Customers& customers) const {
  const auto own = [&](GroupId group) { return group == kNoGroup ? 0 : by_customer_[hash(group, kNoGroup)]; };
  return std::max(own(customers[0]), own(customers[1]));
}

Ticket HeldLines::add(const PacketHeader& header, const Charge& charge, const Customers& customers) {
  Line* line = find(charge);
  if (line == nullptr) {
    const std::uint16_t index = take_slot(lines_, free_lines_);
    std::uint16_t& head = heads_[hash(charge.source, charge.destination)];
    line = &lines_[index];
    *line = {.source = charge.source,
             .destination = charge.destination,
             .customers = customers,
             .next = std::exchange(head, index + 1)};
  }
  const Ticket ticket = take_slot(packets_, free_tickets_);
  packets_[ticket] = {header, line};
  count(line->customers, 1);
  bytes_ += header.length;
  return ticket;
}

void HeldLines::wait(Ticket ticket) {
  Line& line = *packets_[ticket].line;
  const PacketHeader& header = packets_[ticket].header;
  const bool passes_tcp = header.tcp_flow == kNotTcp;
  const bool is_first = line.waiting == (passes_tcp ? line.waiting_tcp : 0);
  Ticket& link =
      is_first ? line.first_waiting : packets_[passes_tcp ? line.last_other : line.last_waiting].next_waiting;
  packets_[ticket].next_waiting = std::exchange(link, ticket);
  if (packets_[ticket].next_waiting == kNone) line.last_waiting = ticket;
  ++line.waiting;
  line.waiting_tcp += header.is_tcp() ? 1 : 0;
  if (!header.is_tcp()) line.last_other = ticket;
  if (!std::exchange(line.listed, true)) with_waiters_.push_back(&line);
}

void HeldLines::stop_waiting(Line& line) {
  line.waiting_tcp -= packets_[line.first_waiting].header.is_tcp() ? 1 : 0;
  line.first_waiting = packets_[line.first_waiting].next_waiting;
  --line.waiting;
  if (line.abandoned) --abandoned_;
}

void HeldLines::abandon(Line& line) {
  unlink(line);
  line.abandoned = true;
  abandoned_ += line.waiting;
}

void HeldLines::remove(Ticket ticket) {
  free_tickets_.push_back(ticket);
  bytes_ -= packets_[ticket].header.length;
  count(packets_[ticket].line->customers, -1);
  close_if_empty(*packets_[ticket].line);
}

std::span<HeldLines::Line* const> HeldLines::begin_turn(std::size_t most) {
  const std::size_t size = with_waiters_.size();
  turn_begin_ = size > most && turn_end_ < size ? turn_end_ : 0;
  turn_end_ = std::min(size, turn_begin_ + most);
  return with_waiters().subspan(turn_begin_, turn_end_ - turn_begin_);
}

void HeldLines::end_turn() {
  const auto at = [&](std::size_t place) {
    return with_waiters_.begin() + static_cast<std::ptrdiff_t>(place);
  };
  const auto kept_end = std::remove_if(at(turn_begin_), at(turn_end_), [&](Line* line) {
    if (line->first_waiting != kNone) return false;
    line->listed = false;
    close_if_empty(*line);
    return true;
  });
  const std::size_t next = kept_end - with_waiters_.begin();
  with_waiters_.erase(kept_end, at(std::exchange(turn_end_, next)));
}

void HeldLines::count(const Customers& customers, int change) {
  if (customers[0] != kNoGroup) by_customer_[hash(customers[0], kNoGroup)] += change;
  if (customers[1] != kNoGroup && customers[1] != customers[0])
    by_customer_[hash(customers[1], kNoGroup)] += change;
}

void HeldLines::close_if_empty(Line& line) {
  if (line.deferred > 0 || line.listed) return;
  if (!line.abandoned) unlink(line);
  free_lines_.push_back(static_cast<std::uint16_t>(&line - lines_.data()));
}

void HeldLines::unlink(const Line& line) {
  std::uint16_t* link = &heads_[hash(line.source, line.destination)];
  while (&lines_[*link - 1] != &line) link = &lines_[*link - 1].next;
  *link = line.next;
}

}  // namespace tidegate
