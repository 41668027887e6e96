"""Checks that a router outlives its daemon."""

from bisect import bisect_left
from collections import Counter
from typing import Callable, Iterator

from members import Lane
from record import BLOCKED, NEVER, Fault, Flow, Packets, Record

ACTIONS = ('kill_daemon', 'pause_daemon', 'orphan')
WITH_ROOM, WHEN_FULL = 0.02, 0.2
# A pause lasts for two seconds, and the process may wake then.
WATCHED_FOR = 3.0
HARMLESS = (*ACTIONS, 'start')


def of(record: Record) -> Iterator[tuple[Fault, int]]:
    return ((fault, int(node[1:])) for fault in record.faults if fault.action in ACTIONS
            for node in fault.nodes)


def longest_stop(packets: list[tuple[float, float]]) -> tuple[float, float]:
    """Takes each sending and arrival. A stop lasts from a sending to the last moment at which packets were
    seen to get nowhere: the arrival of one that had waited, or the sending of one that was lost.
    """
    arrivals = sorted(arrived for _, arrived in packets if arrived != NEVER) + [NEVER]
    began: dict[float, float] = {}
    stops = [(0.0, 0.0)]
    for sent, arrived in sorted(packets):
        next_arrival = arrivals[bisect_left(arrivals, sent)]
        since = began.setdefault(next_arrival, sent)
        stops.append((since, sent if arrived == NEVER else next_arrival))
    return max(stops, key=lambda stop: stop[1] - stop[0])


def stops(record: Record, packets: list[Packets], lanes_of: Callable[[Flow], set[Lane]],
          caps: Callable[[Lane], list[int]]) -> Iterator[tuple[Lane, float, float, float]]:
    """For each takeover, and each cap that stays as it is: the longest stop, and how long it may be."""
    demand: Counter[Lane] = Counter()
    for flow in record.flows:
        demand.update(dict.fromkeys(lanes_of(flow), flow.bps))
    by_lane: dict[Lane, list[tuple[Flow, Packets]]] = {}
    for flow, some in zip(record.flows, packets):
        if flow.train == 1 and all(set(caps(lane)) - {BLOCKED} == {caps(lane)[0]} for lane in lanes_of(flow)):
            for lane in lanes_of(flow) or [('no', 'group')]:
                by_lane.setdefault(lane, []).append((flow, some))
    for fault, server in of(record):
        for lane, flows in by_lane.items():
            has_room = all(demand[paid] < caps(paid)[0] / 2 for flow, _ in flows for paid in lanes_of(flow))
            near = [(some.sent[i], some.arrived[i]) for _, some in flows
                    for i in range(*(bisect_left(some.sent, fault.begun + at) for at in (-0.5, WATCHED_FOR)))
                    if some.server[i] == server]
            yield lane, *longest_stop(near), WITH_ROOM if has_room else WHEN_FULL


def withdrawals(record: Record) -> Iterator[tuple[int, float]]:
    for fault, server in of(record):
        yield from [(server, asked) for asked, _, asked_of, ready in record.probes
                    if asked_of == server and not ready and 0 < asked - fault.begun < WATCHED_FOR][:1]


def gaps(record: Record) -> Iterator[str]:
    if all(fault.action in HARMLESS for fault in record.faults):
        for name in sorted({f's{server}' for _, server in of(record)}):
            if any(name in bills for bills in record.bills):
                yield f'{name} has a gap, though only its daemon failed'
