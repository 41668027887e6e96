// The programs that an attached server runs in the kernel. Clang compiles this file for BPF, with prelude.h.
//
// A packet pays one end's caps and is billed in one step, as it crosses a *port*. At a port that faces the
// members, the source pays on the way in and the destination on the way out. At an uplink it is the reverse.
//
// Every other device is a *side* device. Its programs look only at the few packets of stamps.h: those that
// crossed a port for nothing and are forwarded after all, and those that meet a queue which is held up.
#include "daemon/attach/bpf/outgoing.h"
#include "daemon/attach/bpf/xdp.h"

namespace tidegate::attach {

extern "C" {
[[gnu::section("tc")]] int tidegate_in(Packet* packet) { return come_in_at_port(*packet); }
[[gnu::section("tc")]] int tidegate_unwrap_at_uplink(Packet* packet) { return come_in_at_port(*packet); }
[[gnu::section("tc")]] int tidegate_out(Packet* packet) {
  return count_for_driver(*packet, go_out</*kIsPort=*/true>(*packet));
}
[[gnu::section("tc")]] int tidegate_unwrap(Packet* packet) { return come_in_at_side(*packet); }
[[gnu::section("tc")]] int tidegate_exit(Packet* packet) {
  return count_for_driver(*packet, go_out</*kIsPort=*/false>(*packet));
}
[[gnu::section("tc")]] int tidegate_no_in(Packet* packet) { return stop_incoming(*packet); }
[[gnu::section("tc")]] int tidegate_no_out(Packet* packet) { return stop_outgoing(*packet); }
[[gnu::section("tc")]] int tidegate_back(Packet* packet) { return send_back(*packet); }
[[gnu::section("xdp.frags")]] int tidegate_xdp(xdp_md* context) { return police_early(*context); }
[[gnu::section("socket")]] int tidegate_remind(Packet* packet) { return count_reminder(*packet); }
[[gnu::section("socket")]] int tidegate_notice(Packet* packet) { return count_notice(*packet); }
[[gnu::section("socket")]] int tidegate_wire(Packet* packet) { return end_probe(*packet); }
[[gnu::section("socket")]] int tidegate_waits(Packet* packet) { return EntryTime::note_wait(*packet); }
}

}  // namespace tidegate::attach
