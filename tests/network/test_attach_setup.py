"""How an attached server gets onto its devices, and stays there.

Usage: test_attach_setup.py TIDEGATE_PROGRAM NO_TCX_LIBRARY [TEST]
"""
import pathlib
import re
import socket
import sys
import time
import unittest

from attached_router import MEMBERS, OUTSIDE, lay_lan, put_in_front, skip_without_bpf
from flows import CAP, Flow, answers, socket_on
from network import enter_own_namespaces, eventually, run
from router_test import RouterTest


class Setup(RouterTest):
    def test_caps_what_a_program_in_front_of_its_own_accepts(self):
        self.lay()
        put_in_front("ingress")
        with Flow(MEMBERS[0], 2 * CAP) as flow:
            time.sleep(2)
        self.expect_full_cap(flow)

    def test_follows_new_devices_and_addresses(self):
        self.lay()
        run("ip link delete lan0", "router")
        eventually(lambda: not self.router.is_leased())
        lay_lan()
        eventually(self.router.is_leased)
        run("ip address add 192.0.2.1/32 dev lo", "router")
        with Flow(MEMBERS[0], 2 * CAP) as flow:
            time.sleep(2)
        self.expect_full_cap(flow)
        self.router.nodes["s0"].terminate()
        self.router.nodes["s0"].wait(30)
        self.assertTrue(answers("customer", "192.0.2.1"))

    def test_a_blocked_member_reaches_the_routers_local_routes_and_broadcasts(self):
        self.lay(cap=None)
        run("ip route add local 192.0.2.0/24 dev lo", "router")
        run("sysctl -w net.ipv4.icmp_echo_ignore_broadcasts=0", "router")
        self.start("blocked")
        for target in ("192.0.2.77", "-b 100.64.0.255"):
            run(f"ping -c 1 -w 10 {target}", "customer")
        self.assertFalse(answers("customer", OUTSIDE[0]))

    def test_restores_taps_that_are_set_down_or_deleted(self):
        self.lay()
        for damage in ("set tg-s0-cut down", "delete tg-s0-cut"):
            with Flow(MEMBERS[0], 2 * CAP) as flow:
                time.sleep(0.3)
                run(f"ip link {damage}", "router")
                damaged = time.time()
                time.sleep(2.5)
            self.expect_full_cap(flow, since=damaged)

    def test_a_failed_start_names_its_cause_and_attaches_nothing(self):
        self.lay(cap=None, environment={"LD_PRELOAD": no_tcx})
        run("tc qdisc add dev wan0 ingress", "router")
        for device, cause in (("lan9", "lan9: No such device"), ("lo", "not an Ethernet device"),
                              ("wan0", "wan0: replace its `ingress` qdisc")):
            self.router.write_region(["lan0", device])
            self.assertIn(cause, self.router.run_to_end("server").stderr)
            self.assertTrue(answers("customer", OUTSIDE[0]))
        self.router.wrapper = ["setpriv", "--bounding-set", "-all"]
        self.assertIn("takes root", self.router.run_to_end("server").stderr)

    def test_needs_only_the_capabilities_of_its_unit(self):
        self.lay(cap=None)
        unit = (pathlib.Path(__file__).parents[2] / "packaging/tidegate-attached@.service").read_text()
        granted = re.search("^CapabilityBoundingSet=(.*)", unit, re.MULTILINE)[1].split()
        self.assertNotIn("CAP_SYS_ADMIN", granted)
        self.router.wrapper = ["setpriv", "--bounding-set", "-all" + "".join(
            ",+" + name.removeprefix("CAP_").lower() for name in granted)]
        self.assertIn("BPF file system", self.router.run_to_end("server").stderr)
        pins = pathlib.Path("/run/tidegate/bpf")
        pins.mkdir(parents=True)
        run(f"mount -t bpf bpf {pins}")
        self.addCleanup(run, f"umount {pins}")

        with socket_on("router", "10.0.0.2", socket.SOCK_STREAM, port=7400) as in_the_way:
            in_the_way.listen()
            left = set()
            for _ in range(2):
                self.assertIn("in use", self.router.run_to_end("server").stderr)
                left.add(len(list(pins.glob("*-*"))))
            self.assertEqual(len(left), 1, "failed starts leave more and more behind")

        self.router.start_server()
        self.router.tidegate(f"group set acme --cap 20Mbps --members {MEMBERS[0]} --wait")
        pinned = len(list(pins.glob("*-*")))
        self.router.nodes["s0"].kill()
        self.router.nodes["s0"].wait()
        self.router.start_server()
        with Flow(MEMBERS[0], 2 * CAP) as flow:
            time.sleep(1.5)
        self.expect_full_cap(flow)
        self.assertEqual(len(list(pins.glob("*-*"))), pinned)
        self.router.nodes["s0"].terminate()
        self.router.nodes["s0"].wait(30)
        run(self.router.node_command("detach"))
        self.assertTrue(answers("customer", OUTSIDE[0]))
        self.assertEqual(list(pins.glob("*-*")), [])


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program, no_tcx = sys.argv.pop(1), sys.argv.pop(1)
    unittest.main()
