"""The barrier, which stops forwarding through devices that have no program yet.

Usage: test_attach_barrier.py TIDEGATE_PROGRAM NO_TCX_LIBRARY [TEST]
"""
import signal
import sys
import time
import unittest

from attached_router import GATEWAYS, MEMBERS, OUTSIDE, lay_lan, skip_without_bpf
from flows import CAP, Flow, WrappedFlow, answers
from network import enter_own_namespaces, eventually, run
from router_test import RouterTest
from wiring import lay_bridge, move_gateways_to


class Barrier(RouterTest):
    def test_forwards_nothing_between_boot_and_the_servers_start(self):
        self.lay(cap=None)
        run("ip link delete lan0", "router")
        run(self.router.node_command("barrier"))
        lay_lan()
        self.expect_only_the_routers_own_traffic()
        self.router.start_server()
        run(self.router.node_command("barrier"))
        eventually(lambda: answers("customer", OUTSIDE[0]))

    def test_a_device_that_is_made_anew_forwards_nothing_without_the_program(self):
        self.lay()
        run("nft flush ruleset", "router")
        eventually(lambda: "tidegate" in run("nft list tables", "router"), 10)
        time.sleep(0.2)
        restored = run("nft --handle list ruleset", "router")
        time.sleep(0.3)
        self.assertEqual(run("nft --handle list ruleset", "router"), restored, "it keeps writing the rules")
        self.router.nodes["s0"].kill()
        self.router.nodes["s0"].wait()
        run("ip link delete lan0", "router")
        lay_lan()
        self.expect_only_the_routers_own_traffic()
        run(self.router.node_command("detach"))
        self.assertTrue(answers("customer", OUTSIDE[0]))

    def test_known_issue_a_new_device_forwards_nothing_though_the_barrier_was_deleted(self):
        self.lay()
        self.router.nodes["s0"].kill()
        self.router.nodes["s0"].wait()
        run("nft flush ruleset", "router")
        run("ip link delete lan0", "router")
        lay_lan()
        self.expect_leak_until_the_server_starts()

    def test_known_issue_a_device_with_the_index_of_the_old_forwards_nothing_after_a_crash(self):
        self.lay(environment={"LD_PRELOAD": no_tcx})
        self.router.nodes["s0"].kill()
        self.router.nodes["s0"].wait()
        self.bring_back_without_programs()
        self.expect_leak_until_the_server_starts()

    def test_a_device_with_the_index_of_the_old_forwards_nothing_after_a_stop(self):
        self.lay(environment={"LD_PRELOAD": no_tcx})
        self.stop()
        self.bring_back_without_programs()
        eventually(lambda: answers("customer", GATEWAYS[0]), 10)
        with Flow(MEMBERS[0], CAP) as upload, Flow(MEMBERS[0], CAP, inwards=True) as download:
            time.sleep(0.2)
        self.assertEqual(len(upload.times + download.times), 0)
        self.router.start_server()
        eventually(lambda: answers("customer", OUTSIDE[0]), 10)

    def bring_back_without_programs(self):
        run("ip netns add guest")
        self.addCleanup(run, "ip netns delete guest")
        run("ip link set lan0 netns guest", "router")
        run("ip link set lan0 netns router", "guest")
        run("ip link set lan0 up", "router")
        run(f"ip address add {GATEWAYS[0]}/24 dev lan0", "router")

    def expect_leak_until_the_server_starts(self):
        with Flow(MEMBERS[0], CAP, inwards=True) as download:
            eventually(lambda: download.times, 10)  # If not, the known issue has gone.
        self.router.start_server()
        for inwards in False, True:
            with Flow(MEMBERS[0], 2 * CAP, inwards) as flow:
                time.sleep(2)
            self.expect_full_cap(flow)

    def test_a_new_bridge_port_forwards_nothing_without_the_program(self):
        self.lay(cap=None)
        run(self.router.node_command("barrier"))
        lay_bridge()
        with WrappedFlow(MEMBERS[0], 0x8847, "00010140") as flow:
            time.sleep(0.1)
        self.assertEqual(len(flow.times), 0)
        self.router.start_server()
        self.router.tidegate(f"group set acme --cap 1Gbps --members {MEMBERS[0]} --wait")
        with WrappedFlow(MEMBERS[0], 0x8847, "00010140") as flow:
            time.sleep(0.1)
        self.assertGreater(len(flow.times), 0)

    def test_a_new_port_of_a_bridge_that_routes_forwards_nothing_without_the_program(self):
        self.lay(cap=None)
        run(self.router.node_command("barrier"))
        run("ip link add bridge0 up address 02:00:00:00:00:07 type bridge", "router")
        run("ip link set lan0 master bridge0", "router")
        move_gateways_to("bridge0")
        self.expect_only_the_routers_own_traffic()
        self.start()
        eventually(lambda: answers("customer", OUTSIDE[0]))
        self.router.nodes["s0"].kill()
        self.router.nodes["s0"].wait()
        run("ip link delete lan0", "router")
        lay_lan()
        for step in ("address flush dev lan0", "link set lan0 master bridge0", "neighbour flush dev bridge0"):
            run(f"ip {step}", "router")
        self.expect_only_the_routers_own_traffic()

    def test_a_device_that_is_stacked_on_a_new_one_forwards_nothing_without_the_program(self):
        self.lay(cap=None)
        run(self.router.node_command("barrier"))
        run("ip link add upper up link lan0 type macvlan", "router")
        move_gateways_to("upper")
        self.expect_only_the_routers_own_traffic()
        self.start()
        eventually(lambda: answers("customer", OUTSIDE[0]))

    def test_forwards_nothing_to_a_device_that_takes_no_program(self):
        self.lay("10Gbps", {"LD_PRELOAD": no_tcx})
        self.router.nodes["s0"].send_signal(signal.SIGSTOP)
        run("ip link add second up link wan0 type macvlan", "router")
        run("tc qdisc add dev second ingress", "router")  # No program can go on its outgoing side now.
        run(f"ip route add {OUTSIDE[0]} dev second", "router")
        self.router.nodes["s0"].send_signal(signal.SIGCONT)
        with Flow(MEMBERS[0], CAP) as flow:
            time.sleep(1.5)
            self.assertEqual(len(flow.times), 0)
            run("tc qdisc delete dev second ingress", "router")
            eventually(lambda: len(flow.times) > 100)


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program, no_tcx = sys.argv.pop(1), sys.argv.pop(1)
    unittest.main()
