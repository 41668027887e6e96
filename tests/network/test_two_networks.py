"""An attached router has its second control address on the port that it polices.

Usage: test_two_networks.py TIDEGATE_PROGRAM [TEST]
"""
import json
import os
import re
import signal
import sys
import time
import unittest

from attached_router import MEMBERS, AttachedRouter, skip_without_bpf
from flows import CAP, Flow
from host import floor
from network import enter_own_namespaces, eventually, run
from router_test import RouterTest
from test_attach_handover import longest_gap
from test_attach_standby import LONGEST_GAP

FIRST = "10.0.1.2"


class TwoNetworks(RouterTest):
    """The link `control` carries only the health port here."""

    def setUp(self):
        self.lay(cap=None)
        for device, subnet in ("first", "10.0.1"), ("lan1", "10.0.2"):
            run(f"ip link add {device} up type veth peer name {device} netns router")
            self.addCleanup(run, f"ip link delete {device}")
            run(f"ip address add {subnet}.1/24 dev {device}")
            run(f"ip address add {subnet}.2/24 dev {device}", "router")
            run(f"ip link set {device} up", "router")
        self.router.nodes["a0"].kill()
        self.router.nodes["a0"].wait()
        run(["rm", "-r", self.router.folder / "disks"])
        self.write_region(f"{FIRST}:7400", "10.0.2.2:7400")
        run(self.router.node_command("init", "a0"))
        self.router.spawn_allocator()

    def write_region(self, *control):
        self.router.write_region(["lan0", "lan1"], control=control)
        path = self.router.folder / "region.json"
        region = json.loads(path.read_text())
        region["allocators"][0]["control"] = ["10.0.1.1:7400", "10.0.2.1:7400"]
        path.write_text(json.dumps(region))

    def await_problem(self, text):
        eventually(lambda: text in " ".join(json.loads(self.router.tidegate("status --json"))["problems"]))

    def test_a_second_address_comes_by_a_reload_and_carries_a_takeover(self):
        self.write_region(f"{FIRST}:7400")
        self.start()
        self.write_region(f"{FIRST}:7400", "10.0.2.2:7400")
        self.router.replace_server()
        server, standby = self.router.await_standby()
        with Flow(MEMBERS[0], 2 * CAP) as full:
            time.sleep(1.2)
            run("ip link set first down", "router")
            self.await_problem("the first control network fails between a0 and: s0")
            lost = re.search(r"leases_lost_total (\d+)", self.router.ask("metrics")[1])[1]
            os.kill(server, signal.SIGKILL)
            eventually(lambda: f"process {standby} serves" in self.router.ask("standbyz")[1])
            self.router.tidegate("group set other --cap 1Gbps --wait")
            time.sleep(1.2)
        self.expect_full_cap(full)
        self.expect_bill("egress", full)
        with floor(self):
            self.assertEqual(lost, "0")
            self.assertLess(longest_gap(full), LONGEST_GAP)

    def test_a_server_starts_without_its_first_address_and_takes_it_up_later(self):
        run(f"ip address delete {FIRST}/24 dev first", "router")
        self.start()
        self.await_problem("the first control network fails")
        run(f"ip address add {FIRST}/24 dev first", "router")
        run("ip link set lan1 down", "router")
        self.await_problem("the second control network fails")
        self.router.tidegate("group set other --cap 1Gbps --wait")

    def test_status_names_an_idle_network_that_passes_no_tcp(self):
        run(["nft", "table inet wall { chain in { type filter hook input priority 0; "
             "iif lan1 tcp dport 7400 drop; }; }"], "router")
        self.start()
        self.await_problem("the second control network fails between a0 and: s0")

    def test_datagrams_leave_a_first_network_that_drops_only_long_ones(self):
        run(["nft", "table inet wall { chain in { type filter hook input priority 0; "
             "iif first meta l4proto udp meta length > 1400 drop; }; }"], "router")
        self.start()
        self.await_problem("the first control network fails between a0 and: s0")

    def test_connections_leave_a_first_network_that_passes_only_short_packets_or_no_tcp(self):
        self.start()
        run(["nft", "table inet wall { chain in { type filter hook input priority 0; "
             "iif first meta length > 1000 drop; }; }"], "router")
        self.router.import_crowd(20)
        self.await_problem("the first control network fails between a0 and: s0")
        run("nft add rule inet wall in iif first meta l4proto tcp drop", "router")
        with Flow(MEMBERS[0], CAP / 2) as flow:
            eventually(lambda: flow.times)
        self.expect_bill("egress", flow)


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    AttachedRouter.has_standby = True
    RouterTest.program = os.path.abspath(sys.argv.pop(1))
    unittest.main()
