"""The one judge of every layout. A layout is policed, or is refused, or its leak is marked."""
import os
import subprocess
import time
import unittest.mock

from attached_router import AttachedRouter
from conversation import Conversation
from flows import LENGTH, STRICT, course_of, fullest_second
from host import floor
from layouts import Scene
from network import eventually
from router_test import RouterTest
from wiring import on_router

# An emulated processor is about twenty times slower.
CAP, FLOOR = (2_000_000, 0.8) if os.environ.get("TIDEGATE_EMULATED") else (10_000_000, 0.9)
LARGE, FRAGMENTS = 3000, 3  # The IP length of a datagram, and how many pieces it leaves its sender in.


def set_speed(devices, rate):
    on_router(*(f"tc class change dev {device} parent 1: classid 1:1 htb rate {rate}" for device in devices))


class Judge(RouterTest):
    no_tcx = None  # The path of the library that hides tcx from the server.

    def wire(self, steps):
        self.enterContext(unittest.mock.patch.object(AttachedRouter, "min_cap", f"{CAP}bps"))
        self.lay(cap=None)
        self.scene = Scene(self)
        for step in steps:
            step(self.scene)
        if self.scene.at_clsact:
            self.router.environment["LD_PRELOAD"] = self.no_tcx
        self.router.write_region(self.scene.attach, **self.scene.settings())

    def start_and_talk(self, cap=f"{CAP}bps"):
        scene = self.scene
        self.router.start_server()
        if scene.peer_is_member:
            self.router.tidegate(f"group set shop --cap 10Gbps --members {scene.peer[1]}")
        members = " ".join(scene.members or [scene.member[1]])
        self.router.shell(scene.commands or f"tidegate group set acme --cap {cap} --members {members} --wait")
        self.gaps_at_start = self.gap_seconds()
        for step in scene.later:
            step()
        self.talk = self.enterContext(Conversation(scene.member, scene.peer, scene.aim))

    def expect_policed(self):
        self.start_and_talk()
        self.judge_the_conversation()

    def judge_the_conversation(self):
        eventually(self.talk.is_answered, 20)
        self.expect_own_packets_to_pass()
        if self.scene.sends_fragments:
            self.expect_large_datagrams_to_pass()
        self.expect_floor_and_order()
        if self.scene.floods:
            self.expect_the_exact_bill()
        self.stall_the_wires()
        self.expect_a_block_to_hold()
        self.expect_the_cap()
        if not self.scene.floods:
            self.expect_the_exact_bill()
        eventually(lambda: self.is_healthy() == self.scene.is_whole, 20)
        self.expect_a_crash_to_close_it()

    def expect_refusal(self, advice):
        """`advice` is a pattern for what the message must say."""
        try:
            done = self.router.run_to_end("server", patience_s=60)
        except subprocess.TimeoutExpired:
            self.fail("the server has started")
        self.assertNotEqual(done.returncode, 0)
        self.assertRegex(done.stderr, advice)

    def expect_marked(self, cause):
        """`status` must name the way round the ports. While packets take it, the bill must have a gap."""
        def passes_for_a_second():
            before = self.talk.arrivals()
            time.sleep(1)
            return self.talk.arrivals() != before
        self.start_and_talk("blocked")
        with self.talk.offering(CAP / 10):
            eventually(lambda: self.talk.arrivals() and not self.is_healthy(), 20)
            self.assertRegex(self.router.tidegate("status"), cause)
            if passes_for_a_second():
                eventually(lambda: self.gap_seconds() >= self.gaps_at_start + 4, 20)
            elif any(self.talk.arrivals()):
                eventually(lambda: self.gap_seconds() > self.gaps_at_start, 20)
            self.assertFalse(self.is_healthy())

    def is_healthy(self):
        try:
            self.router.tidegate("status --check")
        except AssertionError:
            return False
        return True

    def expect_own_packets_to_pass(self):
        """They are as long as the members', so the bill would show them."""
        for end in self.scene.neighbours():
            with Conversation(("router", "::" if ":" in end[1] else "0.0.0.0"), end) as own:
                eventually(own.is_answered, 10)

    def expect_large_datagrams_to_pass(self):
        for direction in self.talk.directions:
            def has_passed():
                direction.send(LARGE)
                time.sleep(0.1)
                direction.collect()
                return direction.large
            eventually(has_passed, 10)

    def caps(self):
        """For each direction, in the bits that arrive."""
        return [(direction, CAP * LENGTH / (LENGTH + overhead))
                for direction, overhead in zip(self.talk.directions, self.scene.overheads)]

    def expect_floor_and_order(self):
        def fullest():
            self.talk.arrivals()
            return [fullest_second(direction, since=since) / cap for direction, cap in self.caps()]
        first = self.talk.arrivals()
        with self.talk.offering(2 * CAP):
            since = time.time() + 0.5
            time.sleep(1.5)
            while min(fullest()) <= FLOOR and time.time() < since + 15:
                time.sleep(1)
        with self.subTest("floor"), floor(self):
            self.assertGreater(min(fullest()), FLOOR, f"the fullest seconds up and down: {fullest()}")
        for direction, start in zip(self.talk.directions, first):  # Linux reorders those that wait for ARP.
            self.expect_order(direction, start)

    def stall_the_wires(self):
        """What has paid and waited there then leaves on top of later traffic."""
        wires = self.scene.wires
        time.sleep(0.3)  # A new queue would lose what is on its way.
        for device in wires:
            on_router(f"tc qdisc add dev {device} root handle 1: htb default 1",
                      f"tc class add dev {device} parent 1: classid 1:1 htb rate 1gbit burst 1m",
                      f"tc qdisc add dev {device} parent 1:1 pfifo limit 10000")
        set_speed(wires, f"{CAP // 20}bit")
        with self.talk.offering(2 * CAP):
            time.sleep(0.4)
            set_speed(wires, "1gbit burst 1m")
            time.sleep(1.1)

    def expect_nothing_but_own_packets_for(self, seconds):
        first = [direction.sent for direction in self.talk.directions]
        with self.talk.offering(CAP / 10):
            time.sleep(seconds)
            self.expect_own_packets_to_pass()
        for direction in self.talk.directions:
            direction.send(LARGE)
        large = [direction.large for direction in self.talk.directions]
        time.sleep(0.05)
        self.talk.arrivals()
        passed = [sum(number >= start for number in direction.numbers) + direction.large - before
                  for direction, start, before in zip(self.talk.directions, first, large)]
        self.assertEqual(passed, [0, 0], "so many have passed up and down")

    def expect_a_block_to_hold(self):
        self.router.tidegate("group set acme --cap blocked --wait")
        self.expect_nothing_but_own_packets_for(0.2)
        self.router.tidegate(f"group set acme --cap {CAP}bps --wait")
        eventually(self.talk.is_answered, 20)

    def expect_the_cap(self):
        fullest = [fullest_second(direction) / cap for direction, cap in self.caps()]
        self.assertLessEqual(max(fullest), STRICT, f"the fullest seconds up and down: {fullest}, "
                             f"{[course_of(direction) for direction in self.talk.directions]}")

    def expect_the_exact_bill(self):
        def arrived():
            self.talk.arrivals()
            return [len(one.times) * (LENGTH + overhead) + one.large * (fragmented + FRAGMENTS * overhead)
                    for one, overhead in zip(self.talk.directions, self.scene.overheads)]

        def allowed():
            up, down = arrived()
            return [[up, down + own] for own in self.scene.own_bytes_billed]

        def billed(group="acme"):
            return [self.billed(direction, group) for direction in ("egress", "ingress")]

        is_ipv6 = ":" in self.scene.member[1]
        fragmented = LARGE + (FRAGMENTS * 48 - 40 if is_ipv6 else FRAGMENTS * 20 - 20)
        settled = time.monotonic() + 20
        while billed() not in allowed() and time.monotonic() < settled:
            time.sleep(0.2)
        self.assertIn(billed(), allowed(), "the bytes up and down that were billed, and that arrived")
        if self.scene.peer_is_member:
            sent, received = billed("shop")
            self.assertEqual(received, arrived()[0])
            # Its packets have crossed their port before the member's cap drops them.
            self.assertTrue(arrived()[1] <= sent <= LENGTH * self.talk.down.sent + 3 * LARGE)
        eventually(lambda: self.scene.has_gap or self.gap_seconds() <= self.gaps_at_start, 20)

    def expect_a_crash_to_close_it(self):
        self.router.nodes["s0"].kill()
        self.router.nodes["s0"].wait()
        time.sleep(0.2)  # Its last lease.
        self.expect_nothing_but_own_packets_for(1.1)  # After a second, the programs take the daemon for gone.
