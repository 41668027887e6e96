"""Checks a record against each promise."""

import ipaddress
import itertools
from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Iterable, Iterator

import history
import reach
from record import NEVER, Change, Packets, Record

LEASE = GRACE = 0.4
BINDS = 2.0
# An added server is ready "about 2 s later". It is given that, and the time for the change to bind.
JOINS = 2.0 + BINDS
LONGEST_HOLD = 0.3
# In bytes a second. A server on its own may pass 61 of them in a region with the default limits.
NEXT_TO_NOTHING = 100
STEP = 0.002
# The checker's own losses can fake a breach of these. They can only hide a breach of the others.
LOWER_BOUNDS = {'floor', 'safe share floor', 'outage floor', 'room under the cap'}

Lane = tuple[str, str]
Arrival = tuple[float, float, int, int]  # the earliest and the latest that it left its server, bytes, server


@dataclass
class Verdict:
    broken: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))
    invalid: list[str] = field(default_factory=list)
    figures: dict[str, float] = field(default_factory=lambda: defaultdict(int))

    def most(self, name: str, value: float) -> None:
        self.figures[name] = max(self.figures.get(name, value), value)

    def least(self, name: str, value: float) -> None:
        self.figures[name] = min(self.figures.get(name, value), value)

    def exit_code(self) -> int:
        if self.invalid and not set(self.broken) - LOWER_BOUNDS:
            return 2
        return 1 if self.broken else 0


class Series:
    """Bytes over time."""

    def __init__(self, points: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(points)
        self.times = [at for at, _ in ordered]
        self.sums = [0, *itertools.accumulate(size for _, size in ordered)]

    def bits(self, begin: float, end: float) -> int:
        return 8 * (self.sums[bisect_left(self.times, end)] - self.sums[bisect_left(self.times, begin)])


def windows(arrivals: list[Arrival]) -> Iterator[tuple[float, int]]:
    """For each second that starts with a packet, the bits that surely left within it."""
    edges = [(latest - 1, 1, size) for earliest, latest, size, _ in arrivals if latest - earliest < 1]
    edges += [(earliest, 0, size) for earliest, latest, size, _ in arrivals if latest - earliest < 1]
    total = 0
    for at, enters, size in sorted(edges):
        if not enters:
            yield at, 8 * total
        total += size if enters else -size


class Judge:
    def __init__(self, record: Record, packets: list[Packets]) -> None:
        self.record, self.packets, self.verdict = record, packets, Verdict()
        self.by_server: list[list[tuple[float, float]]] = [[] for _ in range(record.servers)]
        for flow in packets:
            for server, sent, arrived in zip(flow.server, flow.sent, flow.arrived):
                if arrived != NEVER:
                    self.by_server[server].append((arrived, sent))
        for arrivals in self.by_server:
            arrivals.sort()
        self.timeline = reach.periods(record, self.first_packet)
        self.reachable = [reach.spans(self.timeline, lambda p: s in p.reachable)
                          for s in range(record.servers)]
        self.settings = {change.group: self.lifetimes(change.group) for change in record.changes}
        # Packets that surely count towards a lane, packets that may, and what was surely offered to it.
        self.counted: dict[Lane, list[Arrival]] = defaultdict(list)
        self.doubtful: dict[Lane, list[Arrival]] = defaultdict(list)
        self.offered: dict[Lane, list[tuple[float, int, int]]] = defaultdict(list)
        self.sort_into_lanes()

    def first_packet(self, server: int, since: float) -> float:
        arrivals = self.by_server[server]
        later = itertools.islice(arrivals, bisect_left(arrivals, (since, 0)), None)
        return next((arrived for arrived, sent in later if sent > since), NEVER)

    def lifetimes(self, group: str) -> list[tuple[Change, float]]:
        """Each setting, and until when it may be in force: a cut binds once more than K servers hear."""
        heard = reach.spans(self.timeline, lambda p: len(p.reachable) > self.record.tolerated_dead)
        changes = [change for change in self.record.changes if change.group == group and change.cap]
        ends = [reach.after_lasting(heard, change.acked, BINDS) for change in changes[1:]]
        return list(zip(changes, ends + [NEVER]))

    def in_force(self, group: str, begin: float, end: float) -> list[Change]:
        return [change for change, until in self.settings[group] if change.sent <= end and begin <= until]

    def caps(self, lane: Lane, begin: float, end: float) -> list[int]:
        return [change.cap_for(lane[1]) for change in self.in_force(lane[0], begin, end)]

    def moves(self, address: str) -> list[Change]:
        return [change for change in self.record.changes if change.address
                and ipaddress.ip_address(address) in ipaddress.ip_network(change.address)]

    def homes(self, address: str, server: int) -> list[tuple[str, float, float]]:
        """Each group of the address, and from when until when this server may have believed in it."""
        moves = self.moves(address)
        deaf = reach.spans(self.timeline, lambda period: server in period.deaf)
        begins = [next((end for begin, end in deaf if begin < move.sent < end), move.sent) for move in moves]
        ends = [reach.after_lasting(self.reachable[server], move.acked, BINDS) for move in moves[1:]]
        return [(move.group, begin, end) for move, begin, end in zip(moves, begins, ends + [NEVER])]

    def sort_into_lanes(self) -> None:
        # Between hosts, a packet left its server after any that arrived from there before it had been sent.
        floors = [list(itertools.accumulate((sent for _, sent in some), max)) for some in self.by_server]
        doubt = []
        for flow, packets in zip(self.record.flows, self.packets):
            for direction, address in (('egress', flow.src), ('ingress', flow.dst)):
                homes = [self.homes(address, server) for server in range(self.record.servers)]
                for server, sent, arrived in zip(packets.server, packets.sent, packets.arrived):
                    last = sent if arrived == NEVER else arrived
                    groups = {group for group, begin, end in homes[server] if begin <= last and sent <= end}
                    earliest = arrived
                    if groups and arrived != NEVER and not self.record.one_host:
                        earliest = floors[server][bisect_left(self.by_server[server], (arrived, sent))]
                        doubt.append(arrived - earliest)
                    for group in groups:
                        if len(groups) == 1:
                            self.offered[group, direction].append((sent, flow.size, server))
                        if arrived != NEVER:
                            lanes = self.counted if len(groups) == 1 else self.doubtful
                            lanes[group, direction].append((earliest, arrived, flow.size, server))
        if doubt:
            doubt.sort()
            self.verdict.figures['doubt about departures, p50 ms'] = 1e3 * doubt[len(doubt) // 2]
            self.verdict.figures['doubt about departures, p99 ms'] = 1e3 * doubt[len(doubt) * 99 // 100]

    def least_roster(self, begin: float, end: float) -> int:
        absent = (len(p.absent) for p in self.timeline if p.begin <= end and begin <= p.end)
        return self.record.servers - max(absent, default=0)

    def report(self, promise: str, lane: Lane, at: float, text: str) -> None:
        self.verdict.broken[promise].append(f'{" ".join(lane)} at {at - self.record.start:.3f} s: {text}')

    def check_caps(self, lane: Lane) -> None:
        seconds = []
        for at, bits in windows(self.counted[lane]):
            strict = all(setting.mode == 'strict' for setting in self.in_force(lane[0], at, at + 1))
            seconds.append((at, bits / max(self.caps(lane, at, at + 1)), strict))
        self.verdict.most('worst strict window', max((r for _, r, strict in seconds if strict), default=0))
        for over, found in itertools.groupby(seconds, lambda second: second[1] > 1.01):
            if not over:
                continue
            run = list(found)
            if breaches := [(ratio, at) for at, ratio, strict in run if strict]:
                self.report('strict cap', lane, max(breaches)[1], f'{max(breaches)[0]:.2%} of the cap')
            length = run[-1][0] - run[0][0]
            self.verdict.most('longest excess, s', length)
            if length > 3:
                self.report('loose excess', lane, run[0][0], f'over the cap for {length:.2f} s')

    def check_safe_share(self, lane: Lane) -> None:
        by_server = defaultdict(list)
        for arrival in self.counted[lane]:
            by_server[arrival[3]].append(arrival)
        for server, arrivals in by_server.items():
            for begin, end in reach.spans(self.timeline, lambda period: server in period.cut_off):
                # It may have missed a change that it was not yet bound to know.
                lasted = [b for a, b in self.reachable[server] if b <= begin and b - a >= BINDS]
                cap = max(self.caps(lane, max(lasted, default=0), end))
                late = [arrival for arrival in arrivals if begin + LEASE < arrival[0] and arrival[1] < end]
                bits, at = max(((bits, at) for at, bits in windows(late)), default=(0, 0))
                ratio = bits * self.least_roster(max(lasted, default=0) - BINDS, at + 1) / cap
                self.verdict.most('worst share without a lease', ratio)
                if ratio > 1:
                    self.report('safe share', lane, at, f's{server} forwarded {ratio:.2%} of cap / N')
            for begin, end in reach.spans(self.timeline, lambda period: server in period.alone):
                late = [a for a in arrivals if begin + LEASE + GRACE < a[0] and a[1] < end]
                length = max(0, min(end, self.record.end) - begin)
                if sum(arrival[2] for arrival in late) > NEXT_TO_NOTHING * length:
                    self.report('alone', lane, late[0][0], f's{server} forwarded {len(late)} packets')

    def steady_times(self, lane: Lane) -> Iterator[tuple[reach.Period, float, float, int]]:
        """Each time without a disturbance: its period, its first and last windows' starts, and the cap."""
        group, direction = lane
        busy = [(change.sent, change.acked) for change in self.record.changes if change.group == group]
        for flow in self.record.flows:
            moves = self.moves(flow.src if direction == 'egress' else flow.dst)
            if any(move.group == group for move in moves):
                busy += [(move.sent, move.acked) for move in moves] + [(at, at) for at, _ in flow.routes]
        for period in (period for period in self.timeline if period.calm):
            at, stop = max(period.begin, self.record.start), min(period.end, self.record.end)
            for begin, end in sorted(busy) + [(NEVER, NEVER)]:
                if at + 2 <= min(begin, stop):
                    cap = min(self.caps(lane, at + BINDS, at + BINDS))
                    yield period, at + 1, min(begin, stop) - 1, cap
                at = max(at, end)

    def check_least(self, promise: str, lane: Lane, shares: Iterable[tuple[float, float]], why: str) -> None:
        scored = list(shares)
        if scored:
            self.verdict.figures[f'{promise}, seconds scored'] += len(scored) * STEP
            share, at = min(scored)
            self.verdict.least(f'{promise}, emptiest second', share)
            if share < 0.9:
                self.report(promise, lane, at, f'{share:.2%} {why}; {self.lag(at, at + 1)}')

    def lag(self, begin: float, end: float) -> str:
        """Packets in no group are never held, so their delay shows a host that is short of CPU time."""
        free = (packets for flow, packets in zip(self.record.flows, self.packets)
                if not self.moves(flow.src) and not self.moves(flow.dst))
        delays = [packets.arrived[i] - packets.sent[i] for packets in free
                  for i in range(bisect_left(packets.sent, begin), bisect_left(packets.sent, end))
                  if packets.arrived[i] != NEVER]
        return f'packets in no group took up to {1e3 * max(delays, default=0):.0f} ms'

    def check_floors(self, lane: Lane) -> None:
        arrivals = self.counted[lane] + self.doubtful[lane]
        packet = 8 * max(size for _, size, _ in self.offered[lane])
        for period, first, last, cap in self.steady_times(lane):
            starts = [first + i * STEP for i in range(int((last - first) / STEP) + 1)]
            sent = [entry for entry in self.offered[lane] if first <= entry[0] <= last + 1]
            came = [entry[1:] for entry in arrivals if first <= entry[1] <= last + 1]

            def through(entries: list, servers: Iterable[int]) -> Series:
                chosen = set(servers)
                return Series((at, size) for at, size, server in entries if server in chosen)

            if period.majority and len(period.reachable) > self.record.tolerated_dead:
                demand, got = through(sent, period.reachable), through(came, range(self.record.servers))
                if all(demand.bits(t, t + 1) > cap for t in starts):
                    shares = ((got.bits(t, t + 1) / cap, t) for t in starts)
                    self.check_least('floor', lane, shares, f'of the cap, {first - 1 - self.record.start:.3f}'
                                     ' s being the last disturbance')
                elif demand.bits(first, last + 1) < cap / 100:
                    shares = ((got.bits(t, t + 1) / demand.bits(t, t + 1), t) for t in starts
                              if t >= first + 1 and demand.bits(t, t + 1) > 100 * packet)
                    self.check_least('room under the cap', lane, shares, 'of a demand far below the cap')
            for server in period.headless:
                cap = min(self.caps(lane, first - 1 - BINDS, last + 1))
                demand, got = through(sent, [server]), through(came, [server])
                share = cap / self.record.servers
                if all(demand.bits(t, t + 1) > share for t in starts):
                    shares = (((got.bits(t, t + 1) + packet) / share, t) for t in starts)
                    self.check_least('safe share floor', lane, shares, f'of cap / N on s{server}')
                    length = last + 1 - first
                    if length >= 2:
                        mean = (got.bits(first, last + 1) / length + packet) / share
                        self.verdict.least('outage floor', mean)
                        if mean < 0.9:
                            self.report('outage floor', lane, first, f'{mean:.2%} of cap / N on s{server}')

    def check_roster(self) -> None:
        for server in range(self.record.servers):
            who = (f's{server}', 'roster')
            for begin, end in reach.spans(self.timeline, lambda period: server in period.leaving):
                if (at := self.first_packet(server, begin + BINDS)) < end:
                    self.report('roster', who, at, 'forwarded although drained')
            for begin, end in reach.spans(self.timeline, lambda period: server in period.joining):
                wait = min(end, self.record.end) - begin
                self.verdict.most('longest wait to join, s', wait)
                if wait > JOINS:
                    self.report('roster', who, begin, f'forwarded nothing for {wait:.2f} s although added')

    def check_holds(self) -> None:
        """Between hosts, the paths' own delay is unknown, so this is for one host."""
        for server, arrivals in enumerate(self.by_server):
            frozen = reach.spans(self.timeline, lambda period: server in period.paused)
            frozen += [(fault.begun, fault.done) for fault in self.record.faults
                       if fault.action == 'save_disk' and f's{server}' in fault.nodes]
            holds = ((arrived - sent, sent) for arrived, sent in arrivals
                     if not any(begin <= arrived and sent <= end for begin, end in frozen))
            hold, at = max(holds, default=(0, 0))
            self.verdict.most('longest hold, s', hold)
            if hold > LONGEST_HOLD:
                self.report('hold', (f's{server}', 'packet'), at, f'held for {hold:.3f} s; '
                            f'{self.lag(at, at + hold)}')

    def check_order(self) -> None:
        for flow, packets in zip(self.record.flows, self.packets):
            latest, early = [0.0] * self.record.servers, []
            for server, arrived in zip(packets.server, packets.arrived):
                if arrived < latest[server]:
                    early.append(arrived)
                elif arrived != NEVER:
                    latest[server] = arrived
            if early:
                self.report('packets', (flow.src, flow.dst), early[0], f'first of {len(early)} out of order')

    def check_quorum(self) -> None:
        for begin, end in reach.spans(self.timeline, lambda period: period.no_quorum):
            for call in self.record.calls:
                if begin < call.begun and call.done < end and call.status:
                    self.report('majority', (call.key, 'call'), call.begun, f'answered without one: {call}')

    def check_validity(self) -> None:
        record, verdict = self.record, self.verdict
        sent = sum(len(packets.sent) for packets in self.packets)
        verdict.invalid += record.errors
        if record.unsent + record.overflowed > sent / 1000:
            verdict.invalid.append(f'{record.unsent} packets unsent, {record.overflowed} lost at the sink')
        if not any(self.by_server):
            verdict.broken['packets'].append('none arrived')
        saved = sum(call.write and call.status // 100 == 2 for call in record.calls)
        verdict.figures.update({
            'packets sent': sent, 'packets unsent or lost by the checker': record.unsent + record.overflowed,
            'faults and repairs': len(record.faults), 'calls': len(record.calls), 'writes saved': saved,
            'calls retried': sum(call.attempts > 1 for call in record.calls)})


def judge(record: Record, packets: list[Packets]) -> Verdict:
    checks = Judge(record, packets)
    checks.check_validity()
    checks.check_order()
    checks.check_roster()
    checks.check_quorum()
    if record.one_host:
        checks.check_holds()
    for lane in list(checks.offered):
        checks.check_caps(lane)
        checks.check_safe_share(lane)
        checks.check_floors(lane)
    for promise, findings in (('linearizable', history.not_linearizable(record)),
                              ('saved changes', history.lost_changes(record)),
                              ('packets', (f'{count} {what}' for what, count in record.oddities.items()))):
        for finding in findings:
            checks.verdict.broken[promise].append(finding)
    return checks.verdict
