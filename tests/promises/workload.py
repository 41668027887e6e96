"""The groups and the traffic of every run."""

import random
from dataclasses import replace

from record import BLOCKED, UNLIMITED, Flow

MBPS = 1_000_000
WIDE = 400_000 * MBPS
OUTSIDE, OUTSIDE6 = '198.51.100.7', '2001:db8:ffff::7'
ROAMER = '100.64.9.9'
PROBE = '192.0.2.1'
MIRROR = '203.0.113.1'
LARGE_MEMBER = '100.64.14.1'
METERED = '100.64.21.1'

# name: cap in each direction, mode, members
GROUPS = {
    'thin': (10 * MBPS, 'strict', ['100.64.1.0/24']),
    'thick': (40 * MBPS, 'strict', ['2001:db8:1::/64']),
    'loose': (10 * MBPS, 'loose', ['100.64.2.1', '2001:db8:2::1']),
    'left': (10 * MBPS, 'strict', ['100.64.3.1']),
    'right': (25 * MBPS, 'strict', ['100.64.4.1']),
    'giver': (10 * MBPS, 'strict', ['100.64.10.1']),
    'taker': (12 * MBPS, 'strict', ['100.64.11.1']),
    'cut': (20 * MBPS, 'strict', ['100.64.5.1']),
    'narrow': (10 * MBPS, 'strict', ['100.64.6.1', ROAMER]),
    'wide': (WIDE, 'strict', ['100.64.7.1']),
    'mixed': (30 * MBPS, 'strict', ['100.64.12.0/26']),
    'lumpy': (10 * MBPS, 'strict', ['100.64.15.1']),
    'bursty': (30 * MBPS, 'strict', ['2001:db8:3::/48']),
    'huge': (10 * MBPS, 'strict', ['100.64.16.1']),
    **{f'sender{i}': (10 * MBPS, 'strict', [f'2001:db8:4::{i}']) for i in (1, 2, 3)},
    'receiver': (15 * MBPS, 'strict', ['2001:db8:5::/112']),
    'roofed': (40 * MBPS, 'strict', ['100.64.13.0/24', '2001:db8:6::/64']),
    'open': (UNLIMITED, 'strict', ['100.64.17.1']),
    'light': (20 * MBPS, 'strict', ['100.64.18.1']),
    'large': (15 * MBPS, 'strict', [LARGE_MEMBER]),
    'tenant': (10 * MBPS, 'strict', ['100.64.1.0/24@7']),
    'unassigned': (10 * MBPS, 'strict', ['default:100.64.0.0/10']),
    'mirrors': (UNLIMITED, 'exempt', [MIRROR]),
    'assured': (20 * MBPS, 'strict', ['100.64.19.0/24']),
    'sold': (10 * MBPS, 'strict', ['100.64.20.1']),
    'metered': (20 * MBPS, 'strict', [METERED]),
}
# The groups whose egress cap differs.
EGRESS_CAPS = {'mixed': 10 * MBPS, 'roofed': 20 * MBPS, 'open': 10 * MBPS, 'tenant': BLOCKED}
# The ceilings of 'roofed', each for both directions. The first changes during the run.
CEILINGS = {'100.64.13.0/30': 10 * MBPS, '2001:db8:6::1': 10 * MBPS}
# An address of 'assured', and its minimum. Without that it would get half of the cap.
ASSURED, MINIMUM = '100.64.19.1', 14 * MBPS
HELD_BACK = ['right ingress', 'sender1 egress', 'sender2 egress', 'sender3 egress', 'roofed ingress',
             'roofed/2001:db8:6::1 egress']
# A light run has only the flows that begin or end at one of these.
LIGHT = {'100.64.1.77', '100.64.2.1', '2001:db8:2::1', '100.64.5.1', '100.64.6.1', ROAMER, '100.64.13.1',
         '100.64.13.2', '100.64.3.1', '100.64.18.1', '100.64.20.1', METERED, PROBE}


def flows(servers: int, start: float, seconds: float, rng: random.Random) -> list[Flow]:
    everyone = list(range(servers))
    spread = [(start, everyone)]

    def moving() -> list[tuple[float, list[int]]]:
        """Alternates between a few servers and nearly all of the others."""
        routes, at = [], start
        while at < start + seconds:
            order = rng.sample(everyone, servers)
            few = max(2, servers // 24)
            for carriers in (order[:few], order[few:] or order):
                routes.append((at, sorted(carriers)))
                at += rng.uniform(7, 13)
        return routes

    loose, mixed = moving(), moving()
    return [
        Flow(OUTSIDE, '100.64.1.77', 1400, 15 * MBPS, True, spread),
        Flow('100.64.1.78', OUTSIDE, 1400, 12 * MBPS, False, spread),
        Flow('100.64.1.79', OUTSIDE, 200, 2 * MBPS, True, spread),
        Flow('2001:db8:1::5', OUTSIDE6, 1400, 56 * MBPS, False, moving(), ecn=True),
        Flow(OUTSIDE, '100.64.2.1', 1250, 10 * MBPS, True, loose),
        Flow(OUTSIDE6, '2001:db8:2::1', 1400, 8 * MBPS, False, loose),
        Flow('100.64.3.1', '100.64.4.1', 1250, 18 * MBPS, False, spread),
        Flow(OUTSIDE, '100.64.5.1', 1400, 40 * MBPS, True, spread, ecn=True),
        Flow('100.64.6.1', OUTSIDE, 1400, 12 * MBPS, False, spread),
        Flow(ROAMER, OUTSIDE, 1400, 12 * MBPS, False, spread),
        # Both caps are overloaded, and neither reaches its floor without the packets that they share.
        Flow('100.64.10.1', '100.64.11.1', 1250, 8 * MBPS, True, moving()),
        Flow('100.64.10.1', OUTSIDE, 1400, 7 * MBPS, False, spread),
        Flow(OUTSIDE, '100.64.11.1', 1400, 10 * MBPS, True, spread),
        # Every size from the smallest to the largest, on two caps that differ.
        Flow(OUTSIDE, '100.64.12.1', 9000, 30 * MBPS, True, mixed),
        Flow(OUTSIDE, '100.64.12.2', 576, 6 * MBPS, True, mixed),
        Flow(OUTSIDE, '100.64.12.3', 1500, 9 * MBPS, False, spread),
        Flow('100.64.12.1', OUTSIDE, 9000, 6 * MBPS, False, spread),
        Flow('100.64.12.2', OUTSIDE, 1500, 9 * MBPS, True, spread),
        Flow('100.64.12.3', OUTSIDE, 64, 0.5 * MBPS, True, spread),
        # Trains of 2.4%, 1.8% and 5.4% of a second's cap. The last are huge.
        Flow(OUTSIDE, '100.64.15.1', 1500, 12 * MBPS, False, spread, train=20),
        Flow('2001:db8:3:7::1', OUTSIDE6, 1500, 39 * MBPS, False, moving(), train=45),
        Flow(OUTSIDE, '100.64.16.1', 1500, 12 * MBPS, False, spread, train=45),
        # Three senders over their caps fill one receiver.
        Flow('2001:db8:4::1', '2001:db8:5::1', 1500, 11 * MBPS, True, spread),
        Flow('2001:db8:4::2', '2001:db8:5::1', 1500, 11 * MBPS, False, moving()),
        Flow('2001:db8:4::3', '2001:db8:5::2', 1500, 11 * MBPS, False, spread, train=8),
        # Two addresses share a ceiling in a group with room. Another has one in a group that is full.
        Flow(OUTSIDE, '100.64.13.1', 1500, 9 * MBPS, True, spread),
        Flow(OUTSIDE, '100.64.13.2', 1500, 9 * MBPS, False, moving()),
        Flow('2001:db8:6::1', OUTSIDE6, 1500, 24 * MBPS, False, spread),
        Flow('100.64.13.9', OUTSIDE, 1500, 22 * MBPS, True, spread),
        # One direction is unlimited, and one cap is mostly empty.
        Flow(OUTSIDE, '100.64.17.1', 9000, 40 * MBPS, True, spread),
        Flow('100.64.17.1', OUTSIDE, 1500, 12 * MBPS, False, spread),
        Flow(OUTSIDE, '100.64.18.1', 1500, 6 * MBPS, True, moving()),
        Flow(OUTSIDE, LARGE_MEMBER, 1500, 18 * MBPS, False, spread),
        # An address of 'thin' on another network, where it may not send; a default group; an exempt peer.
        Flow(OUTSIDE, '100.64.1.77', 4000, 14 * MBPS, False, spread, network=7),
        Flow('100.64.1.77', OUTSIDE, 4000, 2 * MBPS, False, spread, network=7),
        Flow(OUTSIDE, '100.65.0.1', 4000, 14 * MBPS, True, spread, network=7),
        Flow(MIRROR, '100.64.1.77', 4000, 4 * MBPS, False, spread),
        # A minimum beside a flood.
        Flow(OUTSIDE, ASSURED, 1500, 15 * MBPS, False, spread),
        Flow(OUTSIDE, '100.64.19.2', 4000, 60 * MBPS, True, spread),
        # Over both its plan and its boost.
        Flow(OUTSIDE, '100.64.20.1', 4000, 30 * MBPS, False, spread),
        Flow(OUTSIDE, METERED, 4000, 26 * MBPS, False, spread),
        Flow(PROBE, OUTSIDE, 100, 100 * 8 * max(2000, 100 * servers), False, spread),
    ]


def light(full: list[Flow]) -> list[Flow]:
    """Fewer flows, in fewer and larger packets."""
    return [replace(flow, size=min(9000, 4 * flow.size)) for flow in full if {flow.src, flow.dst} & LIGHT]
