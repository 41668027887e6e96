"""Each remedy of docs/outages.md, as it is typed there, and what `status` says until it works.

Usage: test_outages.py TIDEGATE_PROGRAM [TEST]
"""
import time

from operated_region import (ALLOCATORS, CONTROL_PORT, DESTINATIONS, NOTHING, SERVERS, SOUND, OperatedRegion,
                             main)

CONTROL_NETWORK = f"meta l4proto {{ tcp, udp }} th dport {CONTROL_PORT}"


class Outages(OperatedRegion):
    page = "outages.md"

    def lose_everything_but_the_servers_disks(self):
        time.sleep(1)  # No change is under way, and the servers have noted the last.
        self.kill(*ALLOCATORS)
        self.reboot_servers()
        self.expect_problem("(?i)connect")
        self.await_traffic(NOTHING)

    def test_a_standing_policy_takes_effect_when_the_control_network_fails(self):
        for command, kinds in ((self.typed("outage-policy pass-uncapped --wait"), {"free"}),
                               ("outage-policy even-shares --wait", SOUND),
                               ("outage-policy stop --wait", NOTHING)):
            self.tidegate(command)
            policy = command.split()[1]
            self.assertIn(policy, self.tidegate(self.typed("outage-policy ")))
            self.drop(CONTROL_NETWORK)
            self.expect_problem(r"does not hear: a\d a\d")
            time.sleep(1)
            self.await_traffic(kinds)
            self.assertIn(policy if kinds else "alone", self.tidegate(self.typed("override show")))
            self.mend()
            self.await_health()

    def test_the_override_needs_no_allocator(self):
        self.drop(CONTROL_NETWORK)
        self.await_traffic(NOTHING)
        self.tidegate(self.typed("override even-shares --all --for 30m"))
        self.await_traffic(SOUND)
        self.tidegate(self.typed("override clear --all"))
        self.await_traffic(NOTHING)
        self.tidegate(self.typed("override forward-all s3 s4").replace("s3 s4", "s1 s2"))
        self.await_traffic(SOUND, ["s1", "s2"])
        self.await_traffic(NOTHING, ["s0"])
        self.mend()
        self.expect_problem("forward-all: s1 s2")
        self.tidegate("override clear --all")
        self.await_health()

    def test_servers_that_rebooted_together_forward_once_one_allocator_is_started(self):
        self.lose_everything_but_the_servers_disks()
        self.start("a1")
        self.await_traffic(SOUND)
        self.expect_problem("waiting for a0, a2")

    def test_or_by_the_override_that_needs_no_table(self):
        self.lose_everything_but_the_servers_disks()
        self.tidegate("override forward-all --all")
        self.await_traffic(set(DESTINATIONS))

    def test_with_a_server_dead_it_takes_a_second_allocator(self):
        self.kill("s2")
        self.expect_problem("without a lease: s2")
        time.sleep(1)
        self.tidegate("group set acme --cap 40Mbps")
        self.kill("s0", "s1", *ALLOCATORS)
        self.start("s0", "s1", "a1")
        self.expect_problem("waiting for a0, a2")
        self.start("a2")
        self.await_traffic(SOUND, ["s0", "s1"])

    def test_a_server_that_restarts_in_an_outage_loads_a_peers_table(self):
        self.kill(*ALLOCATORS)
        time.sleep(2)
        self.kill("s0")
        self.start("s0")
        self.await_traffic(SOUND)

    def test_a_trial_drops_nothing_for_lack_of_a_lease_until_it_is_ended(self):
        for settings, kinds in (({"trial": True}, SOUND), ({}, NOTHING)):
            self.write_file(**settings)
            self.restart_in_turn(*SERVERS)
            self.await_traffic(SOUND)
            self.assertEqual("On trial" in self.tidegate("status"), bool(settings))
            self.drop(CONTROL_NETWORK)
            time.sleep(1.2)
            self.await_traffic(kinds)
            self.mend()
            self.await_health()


if __name__ == "__main__":
    main()
