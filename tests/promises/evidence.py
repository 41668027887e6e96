"""The promises' limits, and what a record shows before any of them is checked."""

import itertools
from bisect import bisect_left, bisect_right
from collections import Counter
from dataclasses import dataclass, field
from operator import itemgetter

import members
import reach
from members import Lane
from record import NEVER, UNLIMITED, Change, Flow, Packets, Record, is_ceiling
from verdict import STARVED, Verdict

LEASE = GRACE = 0.4
UNCAPPED_FOR = 1.0
BINDS = 2.0
# An added server is ready "about 2 s later". It is given that, and the time for the change to bind.
JOINS = 2.0 + BINDS
LONGEST_HOLD, LONGEST_HUGE_HOLD = 0.3, 1.0
# In bytes a second. A server on its own may pass 61 of them in a region with the default limits.
NEXT_TO_NOTHING = 100
STEP = 0.002
# How long a server that wakes with a stopped clock, and cut off, may keep what it had.
BLIND = 0.9
# A train over this part of a second's cap is huge. Its cap is owed no floor.
HUGE = 0.025
# The host is starved while a node waits this part of its time for a core, and a free packet takes this long.
STARVED_PART, STARVED_LAG = 0.3, 0.03
LATE_TIMER = 0.01  # in place of that lag, for what befalls a single packet

Arrival = tuple[float, float, int, int]  # the earliest and the latest that it left its server, bytes, server


@dataclass
class Load:
    """Packets that surely count towards a cap, packets that may, and what was surely offered to it."""
    counted: list[Arrival] = field(default_factory=list)
    doubtful: list[Arrival] = field(default_factory=list)
    # Bytes that may have been billed at a port, and lost behind it to a cap with room. They fill no floor.
    lost_behind_a_port: int = 0
    offered: list[tuple[float, int, int]] = field(default_factory=list)
    passed: list[tuple[float, int, int]] = field(default_factory=list)  # the part of that which arrived
    # The doubtful packets that surely count towards either this cap or one other group's, by that group.
    moving: dict[str, list[Arrival]] = field(default_factory=dict)


class Evidence:
    """What was in force when, and which packets count towards which cap. It also collects the verdict."""

    def __init__(self, record: Record, packets: list[Packets]) -> None:
        self.record, self.packets, self.verdict = record, packets, Verdict()
        self.by_server: list[list[tuple[float, float]]] = [[] for _ in range(record.servers)]
        for flow in packets:
            for server, sent, arrived in zip(flow.server, flow.sent, flow.arrived):
                if arrived != NEVER:
                    self.by_server[server].append((arrived, sent))
        for arrivals in self.by_server:
            arrivals.sort()
        always_capped = {change.group for change in record.changes} - {
            change.group for change in record.changes if UNLIMITED in (change.cap, change.egress_cap)}
        self.capped = [some for flow, some in zip(record.flows, packets) if flow.size > NEXT_TO_NOTHING
                       and any(group in always_capped for group, _ in self.lanes_of(flow))]
        self.free = [some for flow, some in zip(record.flows, packets) if not self.lanes_of(flow)]
        self.timeline = reach.periods(record, self.first_capped_packet)
        self.reachable = [reach.spans(self.timeline, lambda p: s in p.reachable)
                          for s in range(record.servers)]
        self.settings = {change.group: self.lifetimes(change.group) for change in record.changes}

    def first_packet(self, server: int, since: float) -> float:
        arrivals = self.by_server[server]
        later = itertools.islice(arrivals, bisect_left(arrivals, (since, 0)), None)
        return next((arrived for arrived, sent in later if sent > since), NEVER)

    def first_capped_packet(self, server: int, since: float) -> float:
        """Other traffic may pass a server that has no share yet."""
        return min((next((some.arrived[i] for i in range(bisect_right(some.sent, since), len(some.sent))
                          if some.server[i] == server and some.arrived[i] != NEVER), NEVER)
                    for some in self.capped), default=NEVER)

    def lifetimes(self, group: str) -> list[tuple[Change, float]]:
        """Each setting, and until when it may be in force: a cut binds once more than K servers hear."""
        heard = reach.spans(self.timeline, lambda p: self.record.over_k(p.reachable))
        changes = [change for change in self.record.changes if change.group == group and change.cap]
        ends = [reach.after_lasting(heard, change.acked, BINDS) for change in changes[1:]]
        return list(zip(changes, ends + [NEVER]))

    def in_force(self, group: str, begin: float, end: float) -> list[Change]:
        return [change for change, until in self.settings[group] if change.sent <= end and begin <= until]

    def caps(self, lane: Lane, begin: float, end: float) -> list[int]:
        return [change.cap_for(lane[1]) for change in self.in_force(lane[0], begin, end)]

    def lanes_of(self, flow: Flow) -> set[Lane]:
        return members.lanes(self.record, flow)

    def least_cap(self, flow: Flow) -> int:
        caps = (cap for lane in self.lanes_of(flow) for cap in self.caps(lane, -NEVER, NEVER))
        return min(caps, default=UNLIMITED)

    def homes(self, moves: list[Change], server: int) -> list[tuple[str, float, float]]:
        """Each group of an address, and from when until when this server may have believed in it."""
        deaf = reach.spans(self.timeline, lambda period: server in period.deaf)
        begins = [next((end for begin, end in deaf if begin < move.sent < end), move.sent) for move in moves]
        ends = [reach.after_lasting(self.reachable[server], move.acked, BINDS) for move in moves[1:]]
        return [(move.group, begin, end) for move, begin, end in zip(moves, begins, ends + [NEVER])]

    def load_of(self, lane: Lane) -> Load:
        load, servers = Load(), range(self.record.servers)
        # Between hosts, a packet left its server after any that arrived from there before it had been sent.
        floors = [] if self.record.one_host else [
            list(itertools.accumulate((sent for _, sent in some), max)) for some in self.by_server]
        blind = UNCAPPED_FOR if UNLIMITED in self.caps(lane, -NEVER, NEVER) else BLIND
        wakings = [reach.blind_wakings(self.record, self.timeline, server) for server in servers]
        for flow, packets in zip(self.record.flows, self.packets):
            if lane not in self.lanes_of(flow):
                continue
            moves = [move for move in members.moves(self.record, flow, lane[1])
                     if is_ceiling(move.group) == is_ceiling(lane[0])]
            homes = [self.homes(moves, server) for server in servers]
            # These servers charge the source first, and the destination's cap may then hold or drop it.
            is_between_members = {direction for _, direction in self.lanes_of(flow)} == {'egress', 'ingress'}
            early = self.record.attached if is_between_members and lane[1] == 'egress' else []
            has_room_behind = all(' '.join(other) in self.record.held_back
                                  for other in self.lanes_of(flow) if other[1] == 'ingress')
            for server, sent, arrived in zip(packets.server, packets.sent, packets.arrived):
                last = sent if arrived == NEVER else arrived
                groups = {group for group, begin, end in homes[server] if begin <= last and sent <= end}
                if lane[0] not in groups:
                    continue
                sure = len(groups) == 1
                if sure:
                    load.offered.append((sent, flow.size, server))
                if arrived == NEVER:
                    if server in early and has_room_behind:
                        load.lost_behind_a_port += flow.size
                    elif server in early:
                        load.doubtful.append((sent, sent, flow.size, server))
                    continue
                if sure:
                    load.passed.append(load.offered[-1])
                earliest = sent if server in early else arrived
                if floors:
                    earliest = floors[server][bisect_left(self.by_server[server], (arrived, sent))]
                arrival = (earliest, arrived, flow.size, server)
                excused = any(wake.begun < arrived < wake.done + blind for wake in wakings[server])
                (load.counted if sure and not excused else load.doubtful).append(arrival)
                if len(groups) == 2 and not excused:
                    load.moving.setdefault(min(groups - {lane[0]}), []).append(arrival)
        return load

    def report(self, promise: str, lane: Lane, at: float, text: str) -> None:
        self.verdict.broken[promise].append(f'{" ".join(lane)} at {at - self.record.start:.3f} s: {text}')

    def report_late(self, promise: str, lane: Lane, misses: list[tuple[float, float, str]],
                    long_lag: float = STARVED_LAG) -> None:
        """Reports the first miss that a starved host explains, and the first that it does not."""
        seen = set()
        for begin, end, text in misses:
            lag, (node, waited) = self.lag(begin, end), self.longest_wait(begin, end)
            name = promise + STARVED * (lag > long_lag and waited > STARVED_PART * (end - begin))
            if name not in seen:
                seen.add(name)
                self.report(name, lane, begin, f'{text}; packets in no group took up to {1e3 * lag:.0f} ms, '
                            f'and {node} waited {1e3 * waited:.0f} ms for a core')

    def lag(self, begin: float, end: float) -> float:
        """Packets in no group are never held, so their delay shows a server that did not run."""
        return max((packets.arrived[i] - packets.sent[i] for packets in self.free
                    for i in range(bisect_left(packets.sent, begin), bisect_left(packets.sent, end))
                    if packets.arrived[i] != NEVER), default=0)

    def longest_wait(self, begin: float, end: float) -> tuple[str, float]:
        waits = Counter({'no node': 0.0})
        first, last = (bisect_left(self.record.waits, at, key=itemgetter(0)) for at in (begin, end + 0.1))
        for _, node, waited in self.record.waits[first:last]:
            waits[node] += waited
        return waits.most_common(1)[0]
