"""The checker passes a faultless record, and names the right promise for each way of spoiling it."""

import platform
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path
from typing import Callable

from judge import judge
from machine import Clocks
from record import BLOCKED, NEVER, UNLIMITED, Call, Change, Fault, Flow, Packets, Record, Sale
from traffic import TAG, capture, datagram, open_sink
from verdict import Verdict
from workload import METERED

CAP, SIZE, SERVERS, SECONDS = 4_000_000, 1000, 4, 12
PER_SECOND = CAP // (8 * SIZE)
NODES = ['a0', 'a1', 'a2', 's0', 's1', 's2', 's3']


def cut(at: float, node: str) -> Fault:
    return Fault(at, at + 0.01, 'partition', [node], [other for other in NODES if other != node])


class Doctored(unittest.TestCase):
    def setUp(self) -> None:
        self.record = Record(SERVERS, 3, 0, 0, SECONDS, True)
        self.others: list[Packets] = []
        self.record.flows = [Flow('198.51.100.7', '100.64.0.1', SIZE, 2 * CAP, False, [(0, [0, 1, 2, 3])])]
        self.record.changes = [Change(-3, -3, 'g', CAP, 'strict'), Change(-3, -3, 'g', address='100.64.0.1')]

    def verdict(self, rate: Callable[[float, int], float] = lambda at, server: 0.98,
                delay: Callable[[float], float] = lambda at: 1e-4) -> Verdict:
        """Offers twice the cap, and lets each server pass `rate` times its even share."""
        packets, credit = Packets(), [0.0, 0.25, 0.5, 0.75]
        for number in range(2 * PER_SECOND * SECONDS):
            at, server = number / (2 * PER_SECOND), number % SERVERS
            passes, credit[server] = divmod(credit[server] + rate(at, server) / 2, 1)
            packets.server.append(server)
            packets.sent.append(at)
            packets.arrived.append(at + delay(at) if passes else NEVER)
        return judge(self.record, [packets, *self.others])

    def expect(self, promises: set[str], *rules: Callable, **named_rules: Callable) -> int:
        verdict = self.verdict(*rules, **named_rules)
        self.assertEqual(set(verdict.broken), promises, dict(verdict.broken))
        return verdict.exit_code()

    def test_takeover_that_stops_a_full_cap_for_too_long_or_leaves_a_gap(self) -> None:
        self.record.faults = [Fault(4, 4.001, 'kill_daemon', ['s0'])]
        self.expect(set(), lambda at, server: 0 if server == 0 and 4 < at < 4.15 else 0.98)
        self.expect({'takeover'}, lambda at, server: 0 if server == 0 and 4 < at < 4.25 else 0.98)
        self.record.bills = [{'s0': 1}]
        self.expect({'takeover', 'bills'})

    def test_takeover_that_holds_a_cap_with_room_or_withdraws_a_route(self) -> None:
        self.record.changes[0].cap = 5 * CAP
        self.record.faults = [Fault(4, 4.001, 'pause_daemon', ['s0'])]
        self.expect(set(), lambda *_: 2, lambda at: max(1e-4, 4.015 - at if at > 4 else 0))
        self.expect({'takeover'}, lambda *_: 2, lambda at: max(1e-4, 4.03 - at if at > 4 else 0))
        self.record.probes = [(4.01, 4.011, 0, False)]
        self.expect({'takeover'}, lambda *_: 2)

    def test_raise_that_never_binds_under_a_demand_of_two_thirds(self) -> None:
        self.record.changes.append(Change(3.9, 4, 'g', 3 * CAP, 'strict'))
        self.expect(set(), lambda at, _: 0.98 if at < 5.9 else 2)
        self.expect({'room under the cap'})

    def test_boost_that_ends_early_late_or_never(self) -> None:
        for last_seen, gone, promises in ((4.0, 4.1, set()), (3.5, 3.6, {'boosts'}), (6.5, 6.6, {'boosts'}),
                                          (4.0, NEVER, {'boosts'})):
            self.record.boosts = [(4.0, 4.01, last_seen, gone)]
            self.expect(promises)

    def test_quota_that_binds_early_late_or_not_for_good(self) -> None:
        self.record.flows[0].dst = self.record.changes[1].address = METERED
        for free, bound, promises in ((5.5, 5.6, set()), (3.5, 3.6, {'quotas'}), (7.5, 7.6, {'quotas'}),
                                      (11, NEVER, {'quotas'}), (6, 5.6, {'quotas'})):
            self.record.sales = [Sale(0, 0, 4 * CAP // 8, free, bound)]
            self.expect(promises)

    def test_moving_address_that_pays_neither_cap(self) -> None:
        self.record.changes = [Change(-3, -3, 'g', CAP // 2, 'strict'),
                               Change(-3, -3, 'h', CAP // 2, 'strict'),
                               Change(-3, -3, 'g', address='100.64.0.1'),
                               Change(3.9, 4, 'h', address='100.64.0.1')]
        self.expect(set(), lambda at, _: 0.98 if 4 < at < 5.9 else 0.49)
        self.expect({'strict cap'}, lambda at, _: 1.05 if 4 < at < 5.9 else 0.49)

    def test_moved_address_that_a_server_without_a_lease_never_limits(self) -> None:
        self.record.changes += [Change(-3, -3, 'h', CAP // 2, 'strict'),
                                Change(3.9, 4, 'h', address='100.64.0.1')]
        self.record.faults = [Fault(1, 1.01, 'mute', ['s0'], NODES[:3])]
        self.record.held_back = ['g ingress', 'h ingress']
        self.expect(set(), lambda at, server: 1.4 * (at > 4 and server == 0))
        self.expect({'safe share'}, lambda at, server: 1.6 * (at > 4 and server == 0))

    def test_one_replica_flaps_and_a_hundredth_of_the_cap_passes(self) -> None:
        self.record.faults = [Fault(1.9 * i, 1.9 * i + 0.01, 'pause' if i % 2 else 'resume', ['a2'])
                              for i in range(1, 7)]
        self.expect({'floor'}, lambda at, _: 0.01)
        self.expect(set(), lambda at, _: 0 if at > 1.9 and at % 3.8 > 1.9 and at % 3.8 < 2.9 else 0.98)

    def test_faults_on_one_replica_after_another_each_have_their_two_seconds(self) -> None:
        self.record.faults = [Fault(4 + i / 2, 4.01 + i / 2, 'resume' if i % 2 else 'pause', [f'a{i // 2}'])
                              for i in range(6)]
        self.expect(set(), lambda at, _: 0.5 if 4 < at < 7.5 else 0.98)
        for fault in self.record.faults:
            fault.nodes = ['a0']
        self.expect({'floor'}, lambda at, _: 0.5 if 4 < at < 7.5 else 0.98)

    def test_wiped_replica_counts_though_a_server_is_down(self) -> None:
        self.record.faults = [Fault(-5, -5, 'kill', ['s0']), Fault(1, 1.01, 'wipe', ['a0']),
                              Fault(5, 5.01, 'kill', ['a1'])]
        self.expect(set(), lambda at, server: 1.3 * (server > 0))
        self.expect({'floor'}, lambda at, server: 1.3 * (server > 0 and at < 5))

    def test_faultless(self) -> None:
        self.assertEqual(self.expect(set()), 0)

    def test_one_second_two_percent_over(self) -> None:
        self.assertEqual(self.expect({'strict cap'}, lambda at, _: 1.02 if 4.5 < at < 5.5 else 0.98), 1)
        self.record.one_host = False
        self.expect({'strict cap'}, lambda at, _: 1.02 if 4.5 < at < 5.5 else 0.98)

    def test_delay_between_hosts_is_no_breach(self) -> None:
        def delay(at: float) -> float:
            return 1e-4 + (5.05 - at if 5 < at < 5.05 else 0)
        self.expect({'strict cap'}, delay=lambda at: delay(at) + 1e-6 * (at - 5))
        self.record.one_host = False
        self.expect(set(), delay=lambda at: delay(at) + 1e-6 * (at - 5))

    def test_loose_excess(self) -> None:
        self.record.changes[0].mode = 'loose'
        self.expect(set(), lambda at, _: 1.5 if 4 < at < 5.5 else 0.98)
        self.expect({'loose excess'}, lambda at, _: 1.5 if 4 < at < 6.5 else 0.98)

    def test_slow_recovery(self) -> None:
        self.record.faults = [Fault(4, 4.01, 'kill', ['a0'])]
        self.expect(set(), lambda at, _: 0 if 4 < at < 5.05 else 0.98)
        self.expect({'floor'}, lambda at, _: 0 if 4 < at < 5.15 else 0.98)

    def test_cut_off_server(self) -> None:
        self.record.faults = [cut(4, 's0')]
        self.expect(set(), lambda at, server: 0.98 if at < 4.4 else 1.3 * (server > 0))
        self.expect({'alone'}, lambda at, server: 0.98 if at < 4.9 else 1.3 * (server > 0))
        self.record.faults[0].others = ['a0', 'a1', 'a2']
        self.expect({'safe share'}, lambda at, server: 0.94 if server else 1.05)

    def test_each_direction_has_its_cap(self) -> None:
        self.record.changes[0].egress_cap = CAP // 2
        self.expect(set())
        flow = self.record.flows[0]
        flow.src, flow.dst = flow.dst, flow.src
        self.expect({'strict cap', 'loose excess'})

    def test_drops_under_the_cap(self) -> None:
        self.record.changes[0].cap = 4000 * CAP
        self.expect(set(), lambda at, _: 2)
        self.expect({'room under the cap'}, lambda at, _: 1.7 if 4 < at < 6 else 2)

    def test_answer_without_a_majority(self) -> None:
        self.record.faults = [Fault(4, 4.01, 'kill', ['a0', 'a1'])]
        self.record.calls = [Call(3.9, 4.1, 'k', True, 201, 'a', 5)]
        self.expect(set())
        self.record.calls = [Call(4.05, 4.1, 'k', True, 201, 'a', 5)]
        self.expect({'majority'})

    def test_lost_majority(self) -> None:
        self.record.faults = [Fault(4, 4.01, 'kill', ['a0', 'a1'])]
        self.expect(set())
        self.expect({'safe share floor'}, lambda at, server: 0.85 if 6 < at < 7 and server == 2 else 0.98)
        self.expect({'safe share floor', 'outage floor'},
                    lambda at, server: 0.85 if at > 4 and server == 2 else 0.98)

    def test_drained_server(self) -> None:
        self.record.faults = [Fault(4, 4.01, 'drain', ['s3'])]
        self.expect(set(), lambda at, server: 0.98 if at < 5.9 else 1.3 * (server < 3))
        self.expect({'roster'}, lambda at, server: 0.98 if at < 6.1 else 1.3 * (server < 3))

    def test_added_server(self) -> None:
        self.record.faults = [Fault(-9, -9, 'drain', ['s3']), Fault(4, 4.01, 'add', ['s3'])]
        self.expect(set(), lambda at, server: 0.98 if at > 7.9 else 1.3 * (server < 3))
        self.expect({'joining'}, lambda at, server: 0.98 if at > 8.1 else 1.3 * (server < 3))

    def test_safe_share_follows_the_roster(self) -> None:
        self.record.faults = [Fault(-9, -9, 'drain', ['s3']), cut(4, 's0')]
        self.record.faults[1].others = ['a0', 'a1', 'a2']
        self.record.held_back = ['g ingress']
        self.expect(set(), lambda at, server: 1.3 * (server < 3))
        self.expect({'safe share'}, lambda at, server: [1.4, 1.25, 1.25, 0][server])

    def test_late_cap_cut(self) -> None:
        self.record.changes.append(Change(3.9, 4, 'g', CAP // 2, 'strict'))
        self.expect(set(), lambda at, _: 0.98 if at < 5.9 else 0.49)
        self.expect({'strict cap'}, lambda at, _: 0.98 if at < 6.1 else 0.49)

    def test_late_move(self) -> None:
        self.record.changes += [Change(-3, -3, 'h', CAP // 2, 'strict'),
                                Change(3.9, 4, 'h', address='100.64.0.1')]
        self.expect(set(), lambda at, _: 0.98 if at < 5.9 else 0.49)
        self.expect({'strict cap'}, lambda at, _: 0.98 if at < 6.1 else 0.49)

    def test_late_raise(self) -> None:
        self.record.changes[0].cap = CAP // 2
        self.record.changes.append(Change(3.9, 4, 'g', CAP, 'strict'))
        self.expect(set(), lambda at, _: 0.49 if at < 5.9 else 0.98)
        self.expect({'floor'}, lambda at, _: 0.49 if at < 6.3 else 0.98)

    def test_ceiling(self) -> None:
        self.record.changes[0].cap = 3 * CAP
        self.record.changes += [Change(-3, -3, 'g/100.64.0.0/30', CAP, 'strict'),
                                Change(-3, -3, 'g/100.64.0.0/30', address='100.64.0.0/30')]
        self.record.held_back = ['g ingress']
        self.expect(set())
        self.expect({'strict cap'}, lambda at, _: 1.02 if 4.5 < at < 5.5 else 0.98)
        self.expect({'floor'}, lambda at, _: 0.8)
        self.record.changes[0].cap = CAP // 2
        self.record.held_back = ['g/100.64.0.0/30 ingress']
        self.expect(set(), lambda at, _: 0.49)
        self.expect({'strict cap'}, lambda at, _: 0.52 if 4.5 < at < 5.5 else 0.49)

    def test_packets_between_two_groups_count_for_both(self) -> None:
        self.record.changes += [Change(-3, -3, 'h', CAP // 2, 'strict'),
                                Change(-3, -3, 'h', address='198.51.100.7')]
        self.record.held_back = ['g ingress']
        self.expect(set(), lambda at, _: 0.49)
        self.expect({'strict cap', 'loose excess'})
        self.expect({'floor'}, lambda at, _: 0.4)

    def test_ipv6_prefix(self) -> None:
        self.record.flows[0].src, self.record.flows[0].dst = '2001:db8:f::1', '2001:db8:1::5'
        self.record.changes[1].address = '2001:db8:1::/64'
        self.expect(set())
        self.expect({'strict cap', 'loose excess'}, lambda at, _: 1.1)

    def test_the_member_that_wins_is_charged(self) -> None:
        def add(member: str) -> None:
            self.record.changes[2:] = [Change(-3, -3, 'h', CAP // 2, 'strict'),
                                       Change(-3, -3, 'h', address=member)]
        for member in ('100.64.0.0/24@7', 'default:100.64.0.0/24', 'default:100.64.0.1@1'):
            add(member)
            self.expect(set())
        add('100.64.0.0/24@1')
        self.expect(set(), lambda at, _: 0.49)
        self.expect({'strict cap', 'loose excess'})

    def test_exempt_peer(self) -> None:
        self.record.changes += [Change(-3, -3, 'h', UNLIMITED, 'exempt'),
                                Change(-3, -3, 'h', address='198.51.100.7')]
        self.expect(set(), lambda at, _: 2)
        self.expect({'no cap'})

    def test_block(self) -> None:
        self.record.changes.append(Change(3.9, 4, 'g', BLOCKED, 'strict'))
        self.expect(set(), lambda at, _: 0.98 * (at < 5.9))
        self.expect({'strict cap'}, lambda at, _: 0.98 if at < 5.9 else 2 * (8 < at < 8.002))

    def test_minimum(self) -> None:
        self.record.changes += [Change(-3, -3, 'g/100.64.0.1', CAP // 2, 'minimum'),
                                Change(-3, -3, 'g/100.64.0.1', address='100.64.0.1')]
        self.record.held_back = ['g ingress']
        self.expect(set())
        self.expect({'floor'}, lambda at, _: 0.44)

    def test_bills(self) -> None:
        self.record.changes[0].cap = UNLIMITED
        forwarded = 2 * PER_SECOND * SECONDS * SIZE
        gap, lost = {'s0': 1}, -forwarded // SERVERS
        for error, gaps, broken in ((0, {}, set()), (-1, {}, {'bills'}), (1, gap, {'bills'}),
                                    (lost, gap, set()), (lost - 1, gap, {'bills'})):
            self.record.bills = [{'g ingress': forwarded}, {'g ingress': forwarded + error, **gaps}]
            self.expect(broken, lambda at, _: 2)

    def test_dead_zone(self) -> None:
        self.record.faults = [Fault(1, 1.01, 'kill', ['s0', 's1', 'a0', 'a1'])]
        self.expect(set(), lambda at, _: 0.98 * (at < 1))
        self.record.zones = [[0, 1], [2], [3]]
        self.expect(set(), lambda at, server: 0.98 * (at < 1 or server > 1))
        self.expect({'safe share floor', 'outage floor'}, lambda at, _: 0.98 * (at < 1))

    def test_events(self) -> None:
        self.record.calls = [Call(0, 1, 'k', True, 201, 'a', 5), Call(2, 3, 'k', True, 200, 'b', 7)]
        self.record.events = [(5, 'k'), (6, 'g'), (7, 'k')]
        self.expect(set())
        for versions in ([5], [5, 7, 7], [7, 5], [5, 6, 7]):
            self.record.events = [(version, 'k') for version in versions]
            self.expect({'events'})

    def test_only_huge_trains_are_excused(self) -> None:
        self.record.flows[0].train = 12
        self.expect({'floor', 'hold'}, lambda at, _: 0.8, lambda at: 0.9)
        self.record.flows[0].train = 13
        self.expect(set(), lambda at, _: 0.8, lambda at: 0.9)
        self.expect({'strict cap', 'loose excess', 'hold'}, lambda at, _: 1.1, lambda at: 1.1)

    def test_trains_without_a_majority(self) -> None:
        self.record.faults = [Fault(0, 0.01, 'kill', ['a0', 'a1'])]
        self.record.flows[0].train = 12
        self.expect(set())
        self.expect({'safe share floor in trains'}, lambda at, _: 0.85 if 6 < at < 7 else 0.98)
        self.expect({'safe share floor in trains', 'outage floor'}, lambda at, _: 0.85)

    def test_a_known_issue_fails_no_run_unless_it_grows_and_hides_nothing(self) -> None:
        self.record.faults = [Fault(0, 0.01, 'kill', ['a0', 'a1'])]
        for train, share, code in (12, 0.7, 0), (12, 0.55, 1), (1, 0.85, 1):
            self.record.flows[0].train = train
            self.assertEqual(self.verdict(lambda at, _: share if 6 < at < 7 else 0.98).exit_code(), code)
        self.record.flows[0].train = 12
        self.assertEqual(self.verdict(lambda at, _: 0.85 if 6 < at < 7 else 1.1).exit_code(), 1)

    def test_unlimited(self) -> None:
        self.record.changes[0].cap = UNLIMITED
        self.expect(set(), lambda at, _: 2)
        self.expect({'no cap'}, lambda at, _: 1.9 if 4 < at < 4.2 else 2)
        self.record.changes.append(Change(3.9, 4, 'g', CAP, 'strict'))
        self.expect(set(), lambda at, _: 2 if at < 5.9 else 0.98)
        self.expect({'strict cap'}, lambda at, _: 2 if at < 6.1 else 0.98)

    def test_unlimited_on_a_cut_off_server(self) -> None:
        self.record.changes[0].cap = UNLIMITED
        self.record.faults = [cut(4, 's0')]
        self.expect(set(), lambda at, server: 2 * (at < 4.9 or server > 0))
        self.expect({'alone'}, lambda at, server: 2 * (at < 5.2 or server > 0))

    def test_half_empty_cap(self) -> None:
        self.record.changes[0].cap = 5 * CAP
        self.expect(set(), lambda at, _: 2)
        self.expect({'room under the cap'}, lambda at, _: 1.7)

    def test_readiness(self) -> None:
        self.record.faults = [Fault(1, 1.01, 'cordon', ['s1']), Fault(5, 5.01, 'uncordon', ['s1']),
                              cut(9, 's1')]
        good = [(2.9, 2.9, 1, True), (3.1, 3.1, 1, False), (6.9, 6.9, 1, False), (7.1, 7.1, 1, True),
                (9.7, 9.7, 1, True), (9.9, 9.9, 1, False)]

        def rate(at: float, server: int) -> float:
            return 0.98 if at < 9.2 else 1.3 * (server != 1)
        self.record.probes = good
        self.expect(set(), rate)
        for at, _, _, ready in good[1::2]:
            self.record.probes = [(at, at, 1, not ready)]
            self.expect({'readiness'}, rate)

    def test_status_that_hides_a_failure(self) -> None:
        def rate(at: float, server: int) -> float:
            return 0.98 if at < 4.2 else 1.3 * (server != 1)
        self.record.faults = [cut(4, 's1')]
        self.record.statuses = [(8, ['without a lease: s1'])]
        self.expect(set(), rate)
        for status in (8, ['without a lease: s2']), (3.1, []):
            self.record.statuses = [status]
            self.expect({'status'}, rate)

    def test_cordoned_server_must_forward(self) -> None:
        self.record.faults = [Fault(1, 1.01, 'cordon', ['s1'])]
        self.expect({'floor'}, lambda at, server: 0.98 * (at < 1 or server != 1))

    def test_slow_disks_excuse_changes_but_not_the_floor(self) -> None:
        self.record.calls = [Call(4.1, 11, 'k', True, 201, 'a', 5)]
        self.record.faults = [Fault(4, 4.01, 'slow_disk', ['a0', 'a1']), Fault(10, 10.01, 'heal')]
        self.expect(set())
        self.expect({'floor'}, lambda at, _: 0.8 if 7 < at < 8 else 0.98)

    def test_stopped_clock(self) -> None:
        def leaking_until(end: float) -> Callable[[float, int], float]:
            return lambda at, server: 0.98 if at < 4 else 1.3 if server else float(6 < at < end)
        self.record.faults = [Fault(4, 4.01, 'freeze', ['s0']), Fault(6, 6.01, 'resume', ['s0'])]
        self.expect(set(), leaking_until(6))
        self.expect({'strict cap'}, leaking_until(6.8))
        self.record.faults.append(cut(5, 's0'))
        self.expect(set(), leaking_until(6.8))
        self.expect({'strict cap', 'alone'}, leaking_until(7.2))

    def test_cold_start_with_a_replica_down(self) -> None:
        self.record.faults = [Fault(2, 2.01, 'kill', NODES), Fault(3, 3.01, 'start', NODES[1:])]

        def back_at(time: float) -> Callable[[float, int], float]:
            return lambda at, _: 0 if 2 < at < time else 0.98
        self.expect({'floor'}, back_at(6.2))
        self.record.calls = [Call(2.5, 11.9, 'k', True, 201, 'a', 5)]
        self.expect(set(), back_at(6))
        self.record.calls[0].done = 12.1
        self.expect({'changes go on'}, back_at(6))

    def test_restart_without_a_majority(self) -> None:
        def restarts(outage: Fault, at: float, action: str = 'start') -> set[str]:
            """What is broken if s0 and s1 never forward again."""
            self.record.faults = [outage, Fault(at, at, 'kill', ['s0', 's1']),
                                  Fault(at + 0.5, at + 0.5, action, ['s0', 's1'])]
            return set(self.verdict(lambda now, server: 0.98 * (now < at or server > 1)).broken)
        owed = {'safe share floor', 'outage floor'}
        all_down = Fault(1, 1.01, 'kill', NODES[:3])
        self.assertEqual(restarts(all_down, 4), owed, 'by their outage records')
        self.assertEqual(restarts(all_down, 4, 'wipe'), set())
        self.assertEqual(restarts(all_down, 1.1), set())
        self.assertEqual(restarts(Fault(1, 1.01, 'kill', NODES[:2], leader='a2'), 1.1), owed, 'attested')
        self.record.tolerated_dead = 2
        self.assertEqual(restarts(all_down, 1.1, 'wipe'), owed, "by the others' pledges")

    def test_spoilt_packets(self) -> None:
        self.expect({'packets'}, lambda at, _: 0.95, lambda at: 0.03 if 5 < at < 5.01 else 1e-4)
        self.record.oddities = {'duplicated': 1}
        self.expect({'packets'})

    def test_long_hold(self) -> None:
        self.expect(set(), delay=lambda at: 0.29)
        self.expect({'hold'}, delay=lambda at: 0.31)

    def test_own_losses_void_a_floor_but_not_a_leak(self) -> None:
        self.record.overflowed = 100
        self.assertEqual(self.expect(set()), 2)
        self.assertEqual(self.expect({'floor'}, lambda at, _: 0.8), 2)
        self.assertEqual(self.expect({'strict cap'}, lambda at, _: 1.1 if at < 1 else 0.98), 1)

    def test_a_starved_host_voids_a_floor_only_on_both_kinds_of_evidence(self) -> None:
        def rate(at: float, _: int) -> float:
            return 0 if 5 < at < 5.2 else 0.98
        self.record.flows.append(Flow('192.0.2.1', '192.0.2.2', 100, 800, False, [(0, [0])]))
        self.others = [Packets([0], [5.1], [5.15])]
        self.assertEqual(self.expect({'floor'}, rate), 1)
        self.record.waits = [(5.15, 's0', 0.4)]
        self.assertEqual(self.expect({'floor on a starved host'}, rate), 2)
        self.assertEqual(self.expect({'floor on a starved host', 'floor'},
                                     lambda at, _: rate(at, _) * rate(at - 4, _)), 1)
        self.others[0].arrived = [5.11]
        self.assertEqual(self.expect({'floor'}, rate), 1)

    def test_histories(self) -> None:
        good = [Call(0, 1, 'k', True, 201, 'a', 5), Call(2, 6, 'k', True, 200, 'b', 7),
                Call(2.5, 3, 'k', False, 200, 'a', 5), Call(3.5, 4, 'k', False, 200, 'b', 7),
                Call(4.5, 5, 'k', True, 412, 'x', expected=5)]
        self.record.calls = good
        self.expect(set())
        for name, call in {
            'a stale read': Call(7, 8, 'k', False, 200, 'a', 5),
            'a read that goes back during a write': Call(4.1, 4.2, 'k', False, 200, 'a', 5),
            'a read from the future': Call(1.1, 1.2, 'k', False, 200, 'b', 7),
            'a vanished group': Call(7, 8, 'k', False, 404),
            'a retry applied twice': Call(7, 8, 'k', False, 200, 'b', 8),
            'a refused write that shows': Call(7, 8, 'k', False, 200, 'x', 7),
            'a write ordered into the past': Call(7, 8, 'k', True, 200, 'c', 6),
            'a version used twice': Call(2, 6, 'k', True, 200, 'c', 7),
            'an ignored precondition': Call(7, 8, 'k', True, 200, 'c', 9, expected=5),
            'a false refusal': Call(7, 8, 'k', True, 412, 'c', expected=7),
            'no answer': Call(7, NEVER, 'k', False, 0),
        }.items():
            with self.subTest(name):
                self.record.calls = good + [call]
                self.expect({'linearizable'})

    def test_lost_change(self) -> None:
        self.record.calls = [Call(0, 1, 'k', True, 201, 'a', 5)]
        self.record.listings = [{'g': f'strict {CAP} {CAP}', 'k': 'a'} for _ in range(3)]
        self.expect(set())
        self.record.bulk = {'members of large': 'digest'}
        self.expect({'saved changes'})
        self.record.bulk = {}
        del self.record.listings[2]['k']
        self.expect({'saved changes'})


class Marks(unittest.TestCase):
    def test_only_a_right_mark_on_a_flow_with_ecn_is_accepted(self) -> None:
        ends = [('192.0.2.1', '192.0.2.2'), ('2001:db8::1', '2001:db8::2')]
        flows = [Flow(*pair, 100, 1, False, [], ecn) for ecn in (True, False) for pair in ends]
        stale_checksum = bytearray(datagram(flows[0]))
        stale_checksum[23] |= 3
        sent = [(index, datagram(flows[index % 2], marked=True)) for index in range(4)]
        sent += [(0, datagram(flows[0])), (0, datagram(flows[2])), (0, bytes(stale_checksum))]
        with open_sink(('127.0.0.1', 0)) as sink:
            for number, (index, head) in enumerate(sent):
                sink.sendto(head + TAG.pack(index, number), sink.getsockname())
            seen, altered, _ = capture([sink], flows, time.time() + 1)
        self.assertEqual([list(numbers) for numbers, _ in seen], [[0, 4], [1], [], []])
        self.assertEqual(altered, 4)


class StoppedClocks(unittest.TestCase):
    WAIT = """if True:
        import ctypes, sys, time
        libc, due = ctypes.CDLL(None), time.monotonic_ns() + 10**7
        deadline = (ctypes.c_long * 2)(*divmod(due, 10**9))
        word, mutex = ctypes.create_string_buffer(64), ctypes.create_string_buffer(64)
        if sys.argv[1] == 'condition':
            libc.pthread_cond_clockwait(word, mutex, time.CLOCK_MONOTONIC, deadline)
        else:  # FUTEX_WAIT_BITSET, as in a std::future
            libc.syscall({'x86_64': 202, 'aarch64': 98}[sys.argv[2]], word, 9, 0, deadline, None, -1)
        sys.exit(time.monotonic_ns() < due)"""

    def test_a_timed_wait_does_not_end_early_on_a_clock_that_has_missed_a_pause(self) -> None:
        clocks = Clocks(Path(self.enterContext(tempfile.TemporaryDirectory())), ['a0'])
        clocks.miss('a0', 3)
        for kind in ('condition', 'futex'):
            with self.subTest(kind):
                subprocess.run([sys.executable, '-c', self.WAIT, kind, platform.machine(), '--id', 'a0'],
                               env=clocks.environment, check=True)


if __name__ == '__main__':
    unittest.main()
