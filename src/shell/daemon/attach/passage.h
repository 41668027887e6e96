#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/address.h"
#include "base/group.h"

// What an attached server remembers of one packet while that is inside the machine. Both the kernel's program
// and the daemon compile this.
namespace tidegate::attach {

using FlowHash = std::uint16_t;

// The caps that a packet is to be billed to. 0 is none.
struct Payers {
  CapId source = 0;
  CapId destination = 0;

  [[nodiscard]] bool empty() const { return (source | destination) == 0; }
};

// What a packet has paid so far, and is to be billed for when it leaves.
struct Tab {
  Payers payers;
  std::uint32_t source_bytes = 0;  // These two are its length before a tunnel wrapped it, for an end that
  std::uint32_t destination_bytes = 0;  // had paid by then. With 0, that end is billed what leaves.
  std::uint64_t root = 0;               // The note of the Passage that its copies share. 0 is none.
  std::uint32_t path = 0;               // A hash of the devices that it has gone out of. Copies differ in it.
  std::uint32_t flood = 0;              // The same for all copies that may pay together. 0 is none.
  std::uint32_t tunnel = 0;             // The first device that has wrapped it.
  FlowHash entry_flow = 0;              // Its flow before NAT. 0 is unknown.
  std::uint8_t inner_flow = 0;          // The TcpFlow of what that tunnel has wrapped, without its ports.
  bool is_past_wait : 1 = false;        // It has passed the exit at which the rest of its flow may wait.
  bool is_segment : 1 = false;    // Those two lengths are its own, though others have its root and its path.
  bool pays_apart : 1 = false;    // Its two ends never wait together: see bpf/copies.h.
  bool owes_headers : 1 = false;  // Its destination has waited for no more than source_length().
  bool is_guarded : 1 = false;    // Nothing can have taken it from its entry past the exits.
  bool is_from_fellow : 1 = false;  // Whose attached device has had its destination pay.
  bool is_translated : 1 = false;   // By NAT, before its entry: see bpf/ports.h.

  // What its source pays of a packet that has this length now: none of a tunnel's headers.
  [[nodiscard]] std::uint32_t source_length(std::uint32_t length) const {
    return source_bytes != 0 && source_bytes < length ? source_bytes : length;
  }

  [[nodiscard]] bool is_wrapped() const { return (source_bytes | destination_bytes) != 0; }

  // Whether only its root can tell if it is to be billed.
  [[nodiscard]] bool shares_bill() const { return flood != 0 || is_wrapped(); }

  // Whether it is a piece of a wrapped packet, the first of which to leave is billed for all.
  [[nodiscard]] bool stands_for_more_than(std::uint32_t length) const {
    return length < source_bytes || length < destination_bytes;
  }

  // For one of the `segments` that a packet has been cut into. They are `whole` bytes together.
  void cut(std::uint32_t whole, std::uint32_t segments, std::uint32_t length) {
    if (!is_wrapped() || stands_for_more_than(whole)) return;
    for (std::uint32_t* const inner : {&source_bytes, &destination_bytes}) {
      if (*inner != 0) *inner = length - std::min((whole - *inner) / segments, length - 1);
    }
    is_segment = true;
  }

  // The same for one of which it is known what the tunnels have added.
  void make_segment(std::uint32_t length, std::uint32_t added) {
    const std::uint32_t inner = length - std::min(added, length - 1);
    if (source_bytes != 0) source_bytes = inner;
    if (destination_bytes != 0) destination_bytes = inner;
    is_segment = true;
  }
};

// Describes a packet between two of the machine's devices. The packet carries its `note`: see bpf/notes.h.
struct Passage {
  enum Kind : std::uint8_t {
    kPaid,         // Its source has, or need not.
    kQueued,       // The same, and it has paid for the queue that it is in.
    kUnpaid,       // Its source pays at the exit.
    kWaiting,      // The same, and later packets of its flow wait behind it there.
    kOwn,          // The machine itself has sent it.
    kAtPort,       // It is on its way from a port to an attached bridge.
    kReleased,     // The same again, after it has paid at the daemon...
    kFollowing,    // ...or has only followed others there.
    kAtUnderside,  // It is on its way up to an attached device: see bpf/shortcuts.h.
  };

  std::uint64_t note;
  Address source;  // Before NAT.
  Tab tab;
  std::uint32_t device;       // Whose program wrote this.
  std::uint32_t tick;         // Of the kernel's timer.
  std::uint16_t billed_path;  // In a root: a short form of that of the copy which was billed. 0 is none yet.
  std::uint16_t destination_path;  // The same for the destination, which only some copies may pay.
  std::uint16_t lost_path;         // The same for a copy which was dropped.
  std::uint16_t far_end;           // In a root: where a tunnel has sent the copy of `destination_path`.
  std::uint16_t first_dues;        // A hash of what the first packet with this note owed. 0 is none yet.
  std::uint16_t segment_bytes;     // Of the packet or each of its full segments, before a tunnel. 0 is none.
  std::uint16_t wrapping_bytes;    // What that has added to the first segment. 0 is not known yet.
  std::uint8_t hop_limit;
  Kind kind;

  [[nodiscard]] bool is_back_at_port() const { return kind == kReleased || kind == kFollowing; }
  [[nodiscard]] bool is_before_entry() const { return kind >= kAtPort; }
  [[nodiscard]] bool is_before_exits() const { return is_before_entry() || (tab.path == 0 && kind != kOwn); }
};

// See bpf/tickets.h.
struct Ticket {
  std::uint64_t time;
  std::uint64_t note;
};

// Which caps a packet has to pay, and on which side of its device.
struct alignas(4) Toll {
  Direction direction;
  bool is_incoming = false;
  bool leads_paid = false;  // Later packets of its flow may have paid at the entry, and must still follow it.
  bool pays_both = false;   // If it waits, its destination pays together with its source.

  // It is to pay at its exit, and waits only for the packets of its flow that pay at the entry.
  [[nodiscard]] bool only_follows() const { return is_incoming && leads_paid; }
};

// Where a packet was taken out of the kernel, and what it would lose on its way through a TAP.
struct Origin {
  Address source;  // Before NAT.
  std::uint32_t device;
  std::uint32_t incoming_device;  // At which it is to come in again. With 0, it goes straight to `device`.
  std::uint32_t mark;
  std::uint32_t priority;
  std::uint32_t hash;  // By which Linux picks one of several routes, links or queues. 0 is none.
  std::uint32_t tick;  // Of the kernel's timer.
  Tab tab;
  Toll toll;
  std::array<std::uint32_t, 11> tunnel_key;  // See bpf/tunnel_key.h.
  std::uint16_t tunnel_version : 3;          // Of IP. 0 if its route has no such key.
  std::uint16_t needs_route : 1;             // Only that can give it the key back.
  std::uint16_t port_vlan : 12;              // Of a tag that a bridge has taken off. 0 is none.
  std::uint16_t is_for_host : 1;             // Even if its link address is not that of `device`.
  std::uint16_t ring : 15;                   // That it has come in by, which picks its way out.
};

}  // namespace tidegate::attach
