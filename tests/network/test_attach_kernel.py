"""How an attached server's kernel and daemon share the work, and what the kernel does alone.

Usage: test_attach_kernel.py TIDEGATE_PROGRAM NO_TCX_LIBRARY [TEST]
"""
import ctypes
import itertools
import os
import random
import signal
import socket
import sys
import time
import unittest

from attached_router import GATEWAYS, MEMBERS, OUTSIDE, skip_without_bpf
from flows import (CAP, LENGTH, STRICT, UDP_SEGMENT, Flood, Flow, answers, fullest_second, socket_on,
                   socket_pair)
from host import floor
from network import enter_own_namespaces, eventually, run
from router_test import RouterTest


class Kernel(RouterTest):
    def expect_cap_whatever_happens_to_the_daemon(self):
        server = self.router.nodes["s0"]
        with Flow(MEMBERS[0], 2 * CAP) as out, Flow(MEMBERS[1], 2 * CAP, inwards=True) as back:
            for pause in (0.03, 0.3, 1.5):
                time.sleep(1)
                self.pause_server(pause)
            eventually(self.router.is_leased)
            time.sleep(1.5)
        for direction, flow in (("egress", out), ("ingress", back)):
            self.expect_full_cap(flow)
            self.expect_bill(direction, flow)

        with Flow(MEMBERS[0], 2 * CAP) as later:
            time.sleep(1)
            server.kill()
            server.wait()
            time.sleep(1.5)
            for gateway, member in zip(GATEWAYS, MEMBERS):
                run("ip neighbour flush all", "customer")
                self.assertTrue(answers("customer", gateway) and answers("router", member))
            self.router.start_server()
            restarted = time.time()
            time.sleep(2)
        self.expect_full_cap(later)
        self.expect_full_cap(later, since=restarted)
        self.assertLessEqual(self.billed("egress"), LENGTH * len(out.times + later.times))

        self.assertIn("stop it first", self.router.run_to_end("detach").stderr)
        self.router.nodes["s0"].terminate()
        self.assertEqual(self.router.nodes["s0"].wait(30), 0)
        self.assertFalse(answers("customer", OUTSIDE[0]))
        self.assertEqual(self.router.run_to_end("detach").returncode, 0)
        self.assertTrue(answers("customer", OUTSIDE[0]))

    def test_keeps_the_cap_at_tcx_whatever_happens_to_the_daemon(self):
        self.lay()
        self.expect_cap_whatever_happens_to_the_daemon()

    def test_keeps_the_cap_at_clsact_whatever_happens_to_the_daemon(self):
        self.lay(environment={"LD_PRELOAD": no_tcx})
        self.assertIn("tidegate_out", run("tc filter show dev lan0 egress", "router"))
        self.expect_cap_whatever_happens_to_the_daemon()

    def test_the_kernel_decides_what_need_not_wait(self):
        self.lay("10Gbps")
        for change in ("group set acme --cap 10Gbps", "group set acme --egress unlimited",
                       "group set acme --cap 10Mbps --shadow", "group delete acme"):
            self.router.tidegate(f"{change} --wait")
            before = self.router.handed_over()
            with Flow(MEMBERS[0], CAP) as ipv4, Flow(MEMBERS[1], CAP) as ipv6:
                time.sleep(1)
            self.assertLess(self.router.handed_over() - before, ipv4.sent / 2, change)
            self.assertGreater(len(ipv4.times + ipv6.times), 0.9 * (ipv4.sent + ipv6.sent), change)
            if "10Gbps" in change:
                self.expect_bill("egress", ipv4, ipv6)

    def test_only_its_own_flow_follows_a_packet_to_the_daemon(self):
        self.lay("10Gbps")
        self.assertTrue(all(answers("customer", address) for address in OUTSIDE))
        for tap in ("tg-s0-whole", "tg-s0-whole1"):
            run(f"tc qdisc add dev {tap} root pfifo limit 0", "router")
        with Flow(MEMBERS[0], CAP / 10):  # From the pause on, some of its packets always count as away.
            self.pause_server(0.1)
            time.sleep(0.5)

            def another_flow_passes():
                with Flow(MEMBERS[1], CAP / 10) as other:
                    time.sleep(0.2)
                return len(other.times) == other.sent
            eventually(another_flow_passes, 20)

    def test_the_kernel_goes_on_while_the_control_thread_is_busy(self):
        self.lay("10Gbps")
        ptrace, control_thread = ctypes.CDLL(None).ptrace, self.router.nodes["s0"].pid
        seize, interrupt, detach = 0x4206, 0x4207, 17

        def goes_on():
            time.sleep(0.3)
            before = self.router.handed_over()
            for verb in (seize, interrupt):
                self.assertEqual(ptrace(verb, control_thread, None, None), 0)
            os.waitpid(control_thread, 0)
            time.sleep(0.05)
            ptrace(detach, control_thread, None, None)
            return self.router.handed_over() - before < 10
        with Flow(MEMBERS[0], CAP):
            eventually(goes_on, 20)

    def test_the_kernel_stops_spending_at_a_cut_and_without_its_daemon(self):
        self.lay("10Gbps")
        with Flow(MEMBERS[0], 3 * CAP) as flow:
            time.sleep(0.5)
            self.router.tidegate("group set acme --cap 20Mbps --wait")
            cut = time.time()
            time.sleep(2)
        self.expect_full_cap(flow, since=cut)

        self.router.tidegate("group set acme --cap 10Gbps --wait")
        with Flow(MEMBERS[0], 3 * CAP) as flow:
            time.sleep(1.5)
            self.router.nodes["s0"].kill()
            killed = time.time()
            time.sleep(1)
        self.assertGreater(fullest_second(flow), STRICT * CAP)
        self.assertEqual(fullest_second(flow, since=killed + 0.2), 0)

    def test_the_kernel_spares_a_quiet_address_beside_a_flood(self):
        self.lay("100Mbps")
        with Flood(MEMBERS[0]) as flood:
            eventually(lambda: self.kernel_decides(flood))
            with Flow(MEMBERS[1], 2e6) as quiet:
                eventually(lambda: self.kernel_decides(flood))
                time.sleep(2)
        with floor(self):
            self.assertGreater(len(quiet.times), 0.95 * quiet.sent)
        self.expect_full_cap(flood, quiet, cap=100e6)

    def test_the_kernel_keeps_a_full_cap_by_itself(self):
        self.lay("100Mbps")
        with Flood(MEMBERS[0]) as flood:
            eventually(lambda: self.kernel_decides(flood))
            time.sleep(1.5)
            self.pause_server(0.3)
            time.sleep(1.5)
        self.expect_full_cap(flood, cap=100e6)
        self.expect_bill("egress", flood)

    def test_an_offloaded_flood_leaves_room_for_other_groups_on_the_way_to_the_daemon(self):
        self.lay()
        quiet = "100.64.0.9"
        self.router.tidegate(f"group set quiet --cap 20Mbps --members {quiet} --wait")
        self.assertTrue(answers("customer", OUTSIDE[0]))
        sender, receiver = socket_pair(quiet, False, socket.SOCK_DGRAM)
        with sender, receiver, socket_on("customer", MEMBERS[0], socket.SOCK_DGRAM) as flooder:
            flooder.setsockopt(socket.SOL_UDP, UDP_SEGMENT, 100)
            # A paused daemon stands for one that is too slow. The flood has more segments than a TAP holds.
            self.router.nodes["s0"].send_signal(signal.SIGSTOP)
            time.sleep(0.03)
            for _ in range(1000):
                flooder.sendto(bytes(6000), (OUTSIDE[0], 9))
            sender.sendto(b"quiet", receiver.getsockname())
            self.router.nodes["s0"].send_signal(signal.SIGCONT)
            receiver.settimeout(10)
            self.assertEqual(receiver.recv(100), b"quiet")

    def test_the_kernel_finds_the_members_of_an_imported_table(self):
        self.lay("10Gbps")
        dice = random.Random(36)
        tables = {"dense": [f"100.65.{i >> 8}.{i & 255}" for i in dice.sample(range(1 << 16), 20_000)],
                  "sparse": [f"100.{70 + i % 50}.{i // 50}.9" for i in range(5_000)],
                  "blocks": [f"100.66.{i}.0/{24 + i % 8}" for i in range(200)],
                  "six": [f"2001:db8:{i + 16:x}::/{(48, 56, 64, 127, 128)[i % 5]}" for i in range(900)]}
        rows = (f"{name},strict,unlimited,unlimited,{' '.join(members)}\n"
                for name, members in tables.items())
        file = self.router.folder / "groups.csv"
        file.write_text("".join(itertools.chain(["name,mode,ingress_cap,egress_cap,members\n"], rows)))
        self.router.tidegate(f"import {file} --wait")
        before = self.router.handed_over()
        for members in tables.values():
            for address in (member.partition("/")[0] for member in dice.sample(members, 200)):
                with socket_on("customer", address, socket.SOCK_DGRAM) as sender:
                    sender.sendto(bytes(52 if ":" in address else 72), (OUTSIDE[":" in address], 9))
        self.assertLess(self.router.handed_over() - before, 50)
        for name in tables:
            eventually(lambda: self.billed("egress", name) == 200 * 100, 20)

    def test_a_packet_that_has_waited_keeps_its_mark_device_and_priority(self):
        self.lay()
        run(["nft", "table inet own { chain through { type filter hook forward priority 0; policy drop; "
             "iif lan0 meta mark 0 accept; iif wan0 meta priority set 1:2 accept; }; }"], "router")
        run("tc qdisc add dev lan0 root handle 1: htb default 1", "router")
        for number, rate in ((1, "1mbit"), (2, "10gbit")):
            run(f"tc class add dev lan0 parent 1: classid 1:{number} htb rate {rate} burst 1m", "router")
        # Or one flow's ARP could release the other's first packet, on a second processor.
        self.assertTrue(answers("router", MEMBERS[0]) and answers("router", OUTSIDE[0]))
        with Flow(MEMBERS[0], 2 * CAP) as out, Flow(MEMBERS[0], 2 * CAP, inwards=True) as back:
            time.sleep(2)
        self.expect_full_cap(out)
        self.expect_full_cap(back)


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program, no_tcx = sys.argv.pop(1), sys.argv.pop(1)
    unittest.main()
