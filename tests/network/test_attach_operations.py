"""An attached server is stopped, upgraded, and cut off under each outage policy.

Usage: test_attach_operations.py TIDEGATE_PROGRAM TIDEGATE_NEXT [TEST]
"""
import json
import signal
import subprocess
import sys
import time
import unittest
import urllib.request

from attached_router import MEMBERS, NEIGHBOUR, OUTSIDE, lay_lan, skip_without_bpf
from flows import CAP, STRICT, Flow, answers, fullest_second
from network import enter_own_namespaces, eventually, run
from router_test import RouterTest


def has_metric(line):
    with urllib.request.urlopen("http://10.0.0.2:7480/metrics", timeout=30) as answer:
        return f"tidegate_server_{line}" in answer.read().decode().splitlines()


def wait_for_packets(flow, count):
    goal = len(flow.times) + count
    eventually(lambda: len(flow.times) >= goal)


class Operations(RouterTest):
    def start_allocator(self):
        self.router.nodes["a0"] = subprocess.Popen(self.router.node_command("allocator", "a0"))
        eventually(self.router.is_leased)

    def stop_allocator(self):
        self.router.nodes["a0"].terminate()
        self.router.nodes["a0"].wait(60)

    def expect_nothing_from(self, member):
        with Flow(member, CAP) as flow:
            time.sleep(0.3)
        self.assertEqual(len(flow.times), 0)

    def test_a_stop_fails_readiness_and_forwards_on(self):
        self.lay("10Gbps")
        with Flow(MEMBERS[0], CAP / 4) as flow:
            wait_for_packets(flow, 10)
            self.router.nodes["s0"].terminate()
            eventually(lambda: not self.router.is_leased())
            wait_for_packets(flow, 100)
            self.router.nodes["s0"].send_signal(signal.SIGINT)
            self.assertEqual(self.router.nodes["s0"].wait(60), 0)
        self.expect_bill("egress", flow)

    def test_time_in_which_the_router_was_open_is_a_gap(self):
        def detach_and_boot():
            run(self.router.node_command("detach"))
            run(self.router.node_command("barrier"))

        def boot_and_close_late():
            run("nft flush ruleset", "router")
            run("ip link delete lan0", "router")
            lay_lan()
            eventually(lambda: "state UP" in run("ip link show lan0", "router"))
            run(self.router.node_command("barrier"))

        def gap_after_a_stop(meanwhile):
            self.stop()
            meanwhile()
            time.sleep(4)
            self.router.start_server()
            time.sleep(3)  # For its first statements.
            return self.gap_seconds()

        self.lay()
        time.sleep(2)
        before = gap_after_a_stop(lambda: None)
        self.assertLess(before, 3)
        for open_it in (detach_and_boot, boot_and_close_late, lambda: run("nft flush ruleset", "router")):
            after = gap_after_a_stop(open_it)
            self.assertGreaterEqual(after, before + 3)
            before = after

    def test_packets_that_wait_are_not_overtaken_when_an_override_begins(self):
        self.lay()
        self.router.override("forward-all")
        self.assertTrue(answers("customer", OUTSIDE[0]))
        with Flow(MEMBERS[0], 2 * CAP) as flow:
            eventually(lambda: flow.times)
            with self.server_paused():
                paused = time.time()
                eventually(lambda: flow.times[-1] > paused + 0.6, 20)
            time.sleep(0.5)
        self.expect_order(flow)

    def test_known_issue_even_shares_outlast_a_crash(self):
        self.lay()
        self.router.override("even-shares")
        self.router.nodes["s0"].kill()
        self.router.nodes["s0"].wait()
        time.sleep(0.1)
        self.expect_nothing_from(MEMBERS[0])  # If anything passes, the known issue has gone.

    def test_each_outage_policy(self):
        self.lay()
        self.router.tidegate(f"group set acme --members {MEMBERS[0]} --wait")
        self.router.tidegate(f"group set suspended --cap blocked --members {MEMBERS[1]} --wait")
        self.router.tidegate("outage-policy pass-uncapped --wait")
        self.add_silent_peer()  # Without its pledge, the server can prove nothing.
        self.stop_allocator()
        eventually(lambda: has_metric('outage_policy_in_use{policy="pass-uncapped"} 1'))
        with Flow(NEIGHBOUR, CAP / 4) as free:
            wait_for_packets(free, 100)
            eventually(lambda: self.kernel_decides(free))
        self.expect_nothing_from(MEMBERS[0])
        self.expect_nothing_from(MEMBERS[1])

        self.start_allocator()
        self.router.tidegate("outage-policy even-shares --wait")
        self.stop_allocator()
        eventually(lambda: has_metric('outage_policy_in_use{policy="even-shares"} 1'))
        with Flow(MEMBERS[0], CAP) as capped:
            wait_for_packets(capped, 1500)
        self.assertLessEqual(fullest_second(capped), STRICT * CAP / 2)
        self.expect_nothing_from(MEMBERS[1])

        self.start_allocator()
        eventually(lambda: has_metric('outage_policy_in_use{policy="even-shares"} 0'))
        self.expect_bill("egress", capped)
        bill = json.loads(self.router.tidegate("usage acme --from 1h --json"))
        self.assertIn("s0", [gap["server"] for interval in bill["intervals"] for gap in interval["gaps"]])

    def add_silent_peer(self):
        with self.assertRaisesRegex(AssertionError, "s1"):  # It is saved, and never heard from.
            self.router.tidegate("fleet add s1 10.0.0.1:7401 --wait-timeout 0")
        self.router.tidegate("rollout --wait")

    def test_an_upgrade_by_handover_and_a_successor_that_is_too_old(self):
        self.lay("10Gbps")
        with Flow(MEMBERS[0], CAP / 4) as flow:
            for self.router.program in (NEXT, self.program, NEXT):
                self.router.replace_server()
                wait_for_packets(flow, 100)
            self.stop_allocator()
            self.start_allocator()
            eventually(lambda: json.loads(self.router.tidegate("upgrade status --json --timeout 60"))["state"]
                       == "ready")
            self.router.tidegate("upgrade finish --skip-silent --wait")
            self.router.program = self.program
            self.assertIn("run a newer release", self.router.run_to_end("server").stderr)
            wait_for_packets(flow, 100)
        self.assertIsNone(self.router.nodes["s0"].poll())
        self.expect_bill("egress", flow)


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program, NEXT = sys.argv.pop(1), sys.argv.pop(1)
    unittest.main()
