"""What an attached server's programs do while their daemon is paused, stopped or dead.

Usage: test_attach_absence.py TIDEGATE_PROGRAM STOPPED_CLOCK_LIBRARY [TEST]
"""
import functools
import os
import select
import signal
import socket
import struct
import sys
import tempfile
import time
import unittest

from attached_router import GATEWAYS, MEMBERS, NEIGHBOUR, OUTSIDE, attach_program, skip_without_bpf
from flows import CAP, LENGTH, Flow, answers, socket_pair
from network import enter_own_namespaces, eventually, run
from router_test import RouterTest
from wiring import filter_all

# Only what set_reminders_apart() looks at: the tags of its two fields, after the frame's header.
REMINDER = bytes(2) + bytes([0x0a, 2, 0x7a, 0]) + bytes(16)
# As `fq` does: return skb->tstamp_type != 0 && skb->tstamp >> 62 != 0 ? TCX_DROP : TCX_NEXT
DROP_FAR_TIMES = ("b7000000ffffffff 7112b40000000000 1502040000000000 7912980000000000"
                  "770200003e000000 1502010000000000 b700000002000000 9500000000000000")


class Absence(RouterTest):
    def test_a_stopped_server_forwards_nothing_to_an_address_that_the_router_has_given_up(self):
        self.lay()
        flow = Flow(MEMBERS[0], CAP)
        run(f"ip address add {OUTSIDE[0]}/32 dev lo", "router")
        self.assertTrue(answers("customer", OUTSIDE[0]))
        time.sleep(0.2)  # For the daemon to see the address.
        self.router.nodes["s0"].terminate()
        self.router.nodes["s0"].wait(30)
        run(f"ip address delete {OUTSIDE[0]}/32 dev lo", "router")
        with flow:
            time.sleep(0.3)
        self.assertEqual(len(flow.times), 0)

    def test_a_stopped_server_passes_packets_for_an_address_that_the_router_gets_later(self):
        self.lay()
        self.router.nodes["s0"].terminate()
        self.router.nodes["s0"].wait(30)
        run("ip address add 192.0.2.1/32 dev lo", "router")
        time.sleep(1)
        with Flow(MEMBERS[0], CAP) as flow:
            run("ping -c 1 -i 0.01 -w 10 192.0.2.1", "customer")
        self.assertEqual(len(flow.times), 0)

    def test_a_stopped_server_passes_the_routers_own_packets_through_an_ifb_device(self):
        self.lay(cap=None)
        run("ip link add ifb7 up type ifb", "router")
        run("tc qdisc add dev lan0 clsact", "router")
        run("tc filter add dev lan0 ingress u32 match u32 0 0 action mirred egress redirect dev ifb7",
            "router")
        self.router.start_server()
        self.router.nodes["s0"].terminate()
        self.router.nodes["s0"].wait(30)
        self.assertTrue(answers("customer", GATEWAYS[0]))

    def test_a_stopped_server_passes_the_routers_own_packets_through_a_new_queue_that_goes_by_time(self):
        self.lay(cap=None)
        run("ip link add entrance up type ifb", "router")
        filter_all("lan0", "ingress", "mirred egress redirect dev entrance")
        self.start()
        self.stop()
        time.sleep(1)
        attach_program("entrance", "egress", DROP_FAR_TIMES)
        self.expect_only_the_routers_own_traffic()

    def passes_while_stopped(self, member, meanwhile=lambda: None):
        """Whether the kernel passes one packet by itself, just after the daemon has been stopped."""
        server = self.router.nodes["s0"]
        sender, receiver = socket_pair(member, False, socket.SOCK_DGRAM)
        with sender, receiver:
            server.send_signal(signal.SIGSTOP)
            os.waitpid(server.pid, os.WUNTRACED)
            meanwhile()
            sender.sendto(b"", receiver.getsockname())
            arrived = bool(select.select([receiver], [], [], 0.05)[0])
            server.send_signal(signal.SIGCONT)
        time.sleep(0.2)
        return arrived

    def test_the_kernel_passes_nothing_while_a_reminder_is_unread(self):
        self.lay("unlimited")
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as allocator:
            def remind():
                allocator.sendto(REMINDER, ("10.0.0.2", 7400))
            for _ in range(3):
                eventually(lambda: self.passes_while_stopped(MEMBERS[0]))
                self.assertFalse(self.passes_while_stopped(MEMBERS[0], remind))

    def test_packets_that_pay_no_cap_keep_their_order_after_a_reminder(self):
        self.lay()
        self.router.tidegate("group delete acme --wait")
        self.assertTrue(answers("customer", OUTSIDE[0]))
        with Flow(MEMBERS[0], CAP) as flow, socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as allocator:
            for _ in range(8):
                self.router.nodes["s0"].send_signal(signal.SIGSTOP)
                os.waitpid(self.router.nodes["s0"].pid, os.WUNTRACED)
                allocator.sendto(REMINDER, ("10.0.0.2", 7400))
                self.pause_server(0.08)
                sent = flow.sent
                eventually(lambda: flow.numbers and flow.numbers[-1] > sent + 100)
        self.expect_order(flow)

    def test_the_kernel_passes_nothing_while_its_wall_clock_is_ahead_of_what_the_daemon_saw(self):
        clocks = self.enterContext(tempfile.NamedTemporaryFile(buffering=0))
        clocks.write(bytes(24))
        self.lay("unlimited", {"LD_PRELOAD": stopped_clock, "TIDEGATE_STOPPED_CLOCK": clocks.name})
        for _ in range(2):
            eventually(lambda: self.passes_while_stopped(MEMBERS[0]))
            # The machine's own clock is not the test's to set, so the daemon's goes back instead.
            os.pwrite(clocks.fileno(), struct.pack("qqq", self.router.nodes["s0"].pid, 0, -10**8), 0)
            time.sleep(0.5)
            self.assertFalse(self.passes_while_stopped(MEMBERS[0]))
            os.pwrite(clocks.fileno(), bytes(24), 0)

    def test_bills_the_last_traffic_of_a_daemon_that_has_crashed(self):
        self.lay("10Gbps")
        self.router.tidegate(f"ceiling set acme {NEIGHBOUR} --cap 20Mbps --wait")  # Its packets have to wait.
        flows = []
        detach = functools.partial(run, self.router.node_command("detach"))
        for bill_it in (self.router.start_server, self.router.start_server, detach):
            with Flow(MEMBERS[0], CAP) as direct, Flow(NEIGHBOUR, 2 * CAP) as held:
                before = LENGTH * sum(len(flow.times) for flow in flows)
                eventually(lambda: self.billed("egress") > before)
                # Well after a sample, so that none is on its way to the disk.
                time.sleep(1 + (0.4 - time.time()) % 1)
                direct.running = held.running = False
                time.sleep(0.3)
                self.router.nodes["s0"].kill()
                self.router.nodes["s0"].wait()
            flows += [direct, held]
            bill_it()
            self.expect_bill("egress", *flows)


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program, stopped_clock = sys.argv.pop(1), sys.argv.pop(1)
    unittest.main()
