#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "packet/header.h"
#include "packet/verdict.h"
#include "policy/side_traffic.h"

namespace tidegate {

// The packets that one worker holds. Those between the same two groups form a *line*, and leave in order:
// first those that the control thread has, and then those that wait here. But what is surely not TCP goes
// ahead of TCP, or a dense flow that had once met TCP's queue would never leave it. This allocates only when
// it is made.
class HeldLines {
 public:
  static constexpr Ticket kNone = kMaxHeldPackets;

  // The groups of a packet's two ends, for which their ceilings count too. Either may be kNoGroup.
  using Customers = std::array<GroupId, 2>;

  struct Line {
    GroupId source = kNoGroup;
    GroupId destination = kNoGroup;
    Customers customers{};
    std::uint32_t deferred = 0;  // How many the control thread has.
    std::uint32_t waiting = 0;
    std::uint32_t waiting_tcp = 0;
    Ticket first_waiting = kNone;
    Ticket last_waiting = kNone;
    Ticket last_other = kNone;         // Of the waiters that are not TCP, while there are any.
    Instant overflowed_at = kLongAgo;  // The batch in which a lane last had no room for it.
    Instant overtaken_at = kLongAgo;   // When a packet last went past it, as the server was open.
    Instant refused_at = kLongAgo;     // When a release last found no room at a lane with a queue.
    Instant refused_since = kLongAgo;  // Without a break in which the lane could have run dry.
    SideTraffic side_traffic;
    std::uint16_t next = 0;  // With the same hash.
    bool listed = false;     // In with_waiters().
    bool abandoned = false;
    bool lacks_room = false;  // Its first packet found none at a lane with a queue, in the last release.

    [[nodiscard]] bool has_only_tcp() const { return deferred == 0 && waiting > 0 && waiting_tcp == waiting; }
  };

  struct Packet {
    PacketHeader header;
    Line* line = nullptr;
    Ticket next_waiting = kNone;
    std::uint32_t place = 0;  // In the batch that brought it.
    Instant came_at;
    bool is_spared = false;  // As SideTraffic.

    [[nodiscard]] bool is_overtaken() const { return came_at <= line->overtaken_at; }
  };

  HeldLines();

  [[nodiscard]] std::size_t size() const { return packets_.size() - free_tickets_.size(); }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  [[nodiscard]] Packet& operator[](Ticket ticket) { return packets_[ticket]; }

  // Quick, and sometimes true of a line that does not exist.
  [[nodiscard]] bool may_have_line(const Charge& charge) const {
    return heads_[hash(charge.source, charge.destination)] != 0;
  }
  [[nodiscard]] Line* find(const Charge& charge);

  // The packets of whichever has more. Rarely, another customer's count too.
  [[nodiscard]] std::size_t size_of(const Customers& customers) const;

  // Requires room. The caller must then count it as deferred, or make it wait().
  [[nodiscard]] Ticket add(const PacketHeader& header, const Charge& charge, const Customers& customers);
  void wait(Ticket ticket);
  void stop_waiting(Line& line);  // For the first that waits.

  // Its packets, which must all be waiting, are to be dropped. Later ones no longer find the line.
  void abandon(Line& line);
  [[nodiscard]] std::size_t abandoned() const { return abandoned_; }  // Packets.

  // Requires that it no longer counts in its line.
  void remove(Ticket ticket);

  // The lines in which packets wait, or did.
  [[nodiscard]] std::span<Line* const> with_waiters() const { return with_waiters_; }

  // All of those, or if they are more than `most`, the next ones in turn.
  [[nodiscard]] std::span<Line* const> begin_turn(std::size_t most);
  // Takes out the lines of that turn in which nothing waits any more.
  void end_turn();

 private:
  static constexpr unsigned kHashBits = 12;

  [[nodiscard]] static std::size_t hash(GroupId source, GroupId destination) {
    return (source * 0x9e37'79b1U + destination * 0x85eb'ca6bU) >> (32U - kHashBits);
  }
  void count(const Customers& customers, int change);
  void close_if_empty(Line& line);
  void unlink(const Line& line);

  std::array<std::uint16_t, 1U << kHashBits> heads_{};  // These and Line::next count from 1.
  std::array<std::uint32_t, 1U << kHashBits> by_customer_{};
  std::vector<Line> lines_;
  std::vector<std::uint16_t> free_lines_;
  std::vector<Packet> packets_;  // By ticket.
  std::vector<Ticket> free_tickets_;
  std::vector<Line*> with_waiters_;
  std::size_t turn_begin_ = 0;  // Both are places in that.
  std::size_t turn_end_ = 0;
  std::size_t abandoned_ = 0;
  std::size_t bytes_ = 0;
};

}  // namespace tidegate
