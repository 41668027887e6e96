"""The kernel follows the outage policy while an attached server has no daemon.

Usage: test_attach_orphans.py TIDEGATE_PROGRAM [TEST]
"""
import json
import sys
import time
import unittest

from attached_router import MEMBERS, NEIGHBOUR, skip_without_bpf
from flows import CAP, STRICT, Flow, fullest_second
from host import floor
from network import enter_own_namespaces, eventually, run
from router_test import RouterTest


class Orphans(RouterTest):
    """The roster has a second server, which never starts. So an even share is half of a cap."""

    def start_with(self, policy):
        self.lay(cap=None)
        self.router.nodes["a0"].kill()
        self.router.nodes["a0"].wait()
        run(["rm", "-r", self.router.folder / "disks"])
        path = self.router.folder / "region.json"
        region = json.loads(path.read_text())
        region["servers"].append(region["servers"][0] | {"id": "s1", "control": "10.0.0.2:7401"})
        path.write_text(json.dumps(region))
        run(self.router.node_command("init", "a0"))
        self.router.spawn_allocator()
        self.router.start_server()
        self.change(f"group set acme --cap 20Mbps --members {MEMBERS[0]}")
        self.change(f"group set barred --cap blocked --members {MEMBERS[1]}")
        self.change(f"outage-policy {policy}")

    def change(self, command):
        """--wait would wait for s1."""
        version = json.loads(self.router.tidegate(command + " --json"))["version"]
        eventually(lambda: f"config_version {version}\n" in self.router.ask("metrics")[1])

    def orphan(self):
        """Returns the flows, and from when they have met only the policy."""
        with (Flow(MEMBERS[0], 2 * CAP) as capped, Flow(MEMBERS[1], CAP / 10) as blocked,
              Flow(NEIGHBOUR, CAP / 10) as free):
            eventually(lambda: fullest_second(capped) > 0.6 * CAP)
            self.router.nodes["s0"].kill()
            self.router.nodes["s0"].wait()
            since = time.time() + 1.5
            time.sleep(3)
        self.assertEqual(blocked.times, [])
        self.assertLessEqual(fullest_second(capped), STRICT * CAP)
        return capped, free, since

    def expect_share(self, flow, share, since):
        self.assertLessEqual(fullest_second(flow, since=since), 1.001 * share)
        with floor(self):
            self.assertGreater(fullest_second(flow, since=since), 0.9 * share)

    def test_a_withdrawn_policy_passes_nothing(self):
        self.start_with("keep-slices")
        self.change("outage-policy stop")
        capped, free, since = self.orphan()
        self.assertLess(max(capped.times + free.times), since)

    def test_pass_uncapped_but_not_after_a_planned_stop(self):
        self.start_with("pass-uncapped")
        capped, free, since = self.orphan()
        self.assertLess(max(capped.times), since)
        self.assertGreater(max(free.times), since)
        self.router.start_server()
        self.stop()
        time.sleep(0.2)
        self.expect_only_the_routers_own_traffic()

    def test_even_shares_are_billed_with_a_gap(self):
        self.start_with("even-shares")
        capped, free, since = self.orphan()
        self.expect_share(capped, CAP / 2, since)
        self.assertGreater(max(free.times), since)
        gap = self.gap_seconds()
        self.router.start_server()
        self.expect_bill("egress", capped)
        self.assertGreater(self.gap_seconds(), gap)

    def test_keep_slices_and_then_a_restart_that_reaches_nobody(self):
        self.start_with("keep-slices")
        capped, _, since = self.orphan()
        self.expect_share(capped, CAP, since)
        self.router.nodes["a0"].kill()
        self.router.spawn_server()
        eventually(lambda: self.router.ask("readyz") == (200, "headless\n"))
        with Flow(MEMBERS[0], 2 * CAP) as again, Flow(MEMBERS[1], CAP / 10) as blocked:
            time.sleep(2)
        self.expect_full_cap(again, cap=CAP / 2)
        self.assertEqual(blocked.times, [])

    def test_a_ceiling_and_its_group_both_hold_through_a_pause(self):
        self.start_with("even-shares")
        self.change(f"group set acme --cap 30Mbps --members {MEMBERS[0]} {NEIGHBOUR}")
        self.change(f"ceiling set acme {NEIGHBOUR} --cap 10Mbps")
        with Flow(MEMBERS[0], 0.6 * CAP) as other, Flow(NEIGHBOUR, CAP) as limited, self.server_paused():
            since = time.time() + 1.5
            time.sleep(3)
            until = time.time()
        for flow in other, limited:
            flow.times = [at for at in flow.times if at < until]
        self.assertLessEqual(fullest_second(limited, since=since), CAP / 4)
        self.assertLessEqual(fullest_second(other, limited, since=since), 0.75 * CAP)
        with floor(self):
            self.assertGreater(fullest_second(other, limited, since=since), 0.65 * CAP)


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program = sys.argv.pop(1)
    unittest.main()
