"""Checks a record against each promise."""

import itertools
import multiprocessing
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from operator import itemgetter
from typing import Iterable, Iterator

import history
import members
import plans
import quotas
import reach
import service
import takeovers
from members import Lane
from record import BLOCKED, NEVER, UNLIMITED, Change, Flow, Packets, Record, is_ceiling
from verdict import STARVED, THIN_TRAINS, THIN_TRAINS_LEAST, Verdict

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


class Series:
    """Bytes over time."""

    def __init__(self, points: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(points)
        self.times = [at for at, _ in ordered]
        self.sums = [0, *itertools.accumulate(size for _, size in ordered)]

    def bits(self, begin: float, end: float) -> int:
        return 8 * (self.sums[bisect_left(self.times, end)] - self.sums[bisect_left(self.times, begin)])


def through(entries: Iterable[tuple[float, int, int]], servers: Iterable[int]) -> Series:
    chosen = set(servers)
    return Series((at, size) for at, size, server in entries if server in chosen)


def together(lanes: list[Lane]) -> Lane:
    return ' and '.join(group for group, _ in lanes), lanes[0][1]


def steps(first: float, last: float) -> list[float]:
    return [first + i * STEP for i in range(int((last - first) / STEP) + 1)]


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

    def check_lane(self, lane: Lane) -> Verdict:
        self.verdict, load = Verdict(), self.load_of(lane)
        if load.counted and not self.record.one_host:
            doubt = sorted(latest - earliest for earliest, latest, _, _ in load.counted)
            self.verdict.most('doubt about departures, p50 ms', 1e3 * doubt[len(doubt) // 2])
            self.verdict.most('doubt about departures, p99 ms', 1e3 * doubt[len(doubt) * 99 // 100])
        if not self.is_minimum(lane):
            self.check_caps([lane], load.counted)
            self.check_safe_share([lane], load.counted)
        self.check_bills(lane, load)
        for group, moving in load.moving.items():
            if group > lane[0]:
                both = [lane, (group, lane[1])]
                arrivals = load.counted + moving + self.load_of(both[1]).counted
                self.check_caps(both, arrivals)
                self.check_safe_share(both, arrivals)
        if load.offered and ' '.join(lane) not in self.record.held_back:
            self.check_floors(lane, load)
            self.check_poor_runs(lane, load)
        return self.verdict

    def is_minimum(self, lane: Lane) -> bool:
        return self.settings[lane[0]][0][0].mode == 'minimum'

    def check_bills(self, lane: Lane, load: Load) -> None:
        """A gap excuses only the bytes of the server that it names."""
        unseen = self.record.overflowed * self.lumps(lane)[0] // 8
        most = sum(size for _, _, size, _ in load.counted + load.doubtful) + load.lost_behind_a_port + unseen
        for replica, bills in enumerate([] if is_ceiling(lane[0]) else self.record.bills):
            billed = bills.get(' '.join(lane), 0)
            least = sum(size for _, _, size, server in load.counted if f's{server}' not in bills)
            self.verdict.totals.update({'bills': 1, 'bills that were exact': int(billed == most)})
            if not least <= billed <= most:
                self.report('bills', lane, self.record.end,
                            f'a{replica} bills {billed} bytes, and {least} to {most} were forwarded')

    def least_roster(self, begin: float, end: float) -> int:
        absent = (len(p.absent) for p in self.timeline if p.begin <= end and begin <= p.end)
        return self.record.servers - max(absent, default=0)

    def report(self, promise: str, lane: Lane, at: float, text: str) -> None:
        self.verdict.broken[promise].append(f'{" ".join(lane)} at {at - self.record.start:.3f} s: {text}')

    def highest(self, lanes: list[Lane], begin: float, end: float) -> int:
        return sum(max(self.caps(lane, begin, end)) for lane in lanes)

    def check_caps(self, lanes: list[Lane], arrivals: list[Arrival]) -> None:
        """Each of the packets must pay one of the caps."""
        lane, seconds = together(lanes), []
        for at, bits in windows(arrivals):
            strict = all(setting.mode == 'strict' for group, _ in lanes
                         for setting in self.in_force(group, at, at + 1))
            seconds.append((at, bits / self.highest(lanes, at, at + 1), strict))
        self.verdict.most('worst strict window', max((r for _, r, strict in seconds if strict), default=0))
        for over, found in itertools.groupby(seconds, lambda second: second[1] > 1.01):
            if not over:
                continue
            run = list(found)
            if breaches := [(ratio, at) for at, ratio, strict in run if strict]:
                self.report('strict cap', lane, max(breaches)[1], f'{max(breaches)[0]:.2%} of the cap')
            length = run[-1][0] - run[0][0] if len(lanes) == 1 else 0
            self.verdict.most('longest excess, s', length)
            if length > 3:
                self.report('loose excess', lane, run[0][0], f'over the cap for {length:.2f} s')

    def check_safe_share(self, lanes: list[Lane], counted: list[Arrival]) -> None:
        lane, by_server = together(lanes), defaultdict(list)
        for arrival in counted:
            by_server[arrival[3]].append(arrival)
        for server, arrivals in by_server.items():
            for begin, end in reach.spans(self.timeline, lambda period: server in period.cut_off):
                # It may have missed a change that it was not yet bound to know.
                lasted = [b for a, b in self.reachable[server] if b <= begin and b - a >= BINDS]
                cap = self.highest(lanes, max(lasted, default=0), end)
                if cap >= UNLIMITED:
                    continue
                late = [arrival for arrival in arrivals if begin + LEASE < arrival[0] and arrival[1] < end]
                bits, at = max(((bits, at) for at, bits in windows(late)), default=(0, 0))
                ratio = bits * self.least_roster(max(lasted, default=0) - BINDS, at + 1) / cap
                self.verdict.most('worst share without a lease', ratio)
                if ratio > 1:
                    self.report('safe share', lane, at, f's{server} forwarded {ratio:.2%} of cap / N')
            for begin, end in reach.spans(self.timeline, lambda period: server in period.alone):
                uncapped = self.highest(lanes, begin - BINDS, end) >= UNLIMITED
                falls = begin + (UNCAPPED_FOR if uncapped else LEASE + GRACE)
                late = [arrival for arrival in arrivals if falls < arrival[0] and arrival[1] < end]
                length = max(0, min(end, self.record.end) - begin)
                if sum(arrival[2] for arrival in late) > NEXT_TO_NOTHING * len(lanes) * length:
                    self.report('alone', lane, late[0][0], f's{server} forwarded {len(late)} packets')

    def busy_times(self, lane: Lane) -> list[reach.Span]:
        """When the cap, its members or its flows' routes were changing."""
        group, direction = lane
        busy = [(change.sent, change.acked) for change in self.record.changes if change.group == group]
        for flow in self.record.flows:
            moves = members.moves(self.record, flow, direction)
            if any(move.group == group for move in moves):
                busy += [(move.sent, move.acked) for move in moves] + [(at, at) for at, _ in flow.routes]
        return busy

    def steady_times(self, lane: Lane) -> Iterator[tuple[reach.Period, float, float, int]]:
        """Each time without a disturbance: its period, its first and last windows' starts, and the cap."""
        busy = self.busy_times(lane)
        for period in (period for period in self.timeline if period.calm):
            at, stop = max(period.begin, self.record.start), min(period.end, self.record.end)
            for begin, end in sorted(busy) + [(NEVER, NEVER)]:
                if at + 2 <= min(begin, stop):
                    cap, last = min(self.caps(lane, at + BINDS, at + BINDS)), min(begin, stop) - 1
                    yield period, at + 1, last, cap
                    # A raise is owed in full once it binds.
                    bound = at + BINDS + STEP
                    if bound <= last and (raised := min(self.caps(lane, bound, bound))) > cap:
                        yield period, bound, last, raised
                at = max(at, end)

    def check_least(self, promise: str, lane: Lane, shares: Iterable[tuple[float, float]], why: str) -> None:
        scored = list(shares)
        if scored:
            self.verdict.totals[f'{promise}, seconds scored'] += len(scored) * STEP
            self.verdict.least(f'{promise}, emptiest second', min(scored)[0])
            if 'huge' not in promise:
                # The emptiest of those that start in each tenth of a second, emptiest first.
                misses = {round(at, 1): (share, at) for share, at in sorted(scored)[::-1] if share < 0.9}
                self.report_late(promise, lane, [(at, at + 1, f'{share:.2%} {why}')
                                                 for share, at in sorted(misses.values())])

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

    def lumps(self, lane: Lane) -> tuple[int, int]:
        """The bits of the largest packet, and of the largest train."""
        flows = [flow for flow in self.record.flows if lane in self.lanes_of(flow)]
        return 8 * max(flow.size for flow in flows), 8 * max(flow.size * flow.train for flow in flows)

    def check_poor_runs(self, lane: Lane, load: Load) -> None:
        """One fault can spoil the seconds that start within 2 s. One that repeats may spoil no more."""
        got = Series((latest, size) for _, latest, size, _ in load.counted + load.doubtful)
        unserved = reach.spans(self.timeline, lambda period: not period.served)
        breaks = self.busy_times(lane) + reach.new_faults(self.record) + unserved
        for begin, end in reach.between(breaks, self.record.start, self.record.end):
            periods = [period for period in self.timeline if period.begin < end and begin < period.end]
            cap = min(self.caps(lane, begin, end))
            if len(periods) < 2 or end - begin <= BINDS + 1 or self.lumps(lane)[1] > HUGE * cap:
                continue
            demand = through((entry for entry in load.offered if begin <= entry[0] <= end),
                             set.intersection(*(period.reachable for period in periods)))
            for poor, found in itertools.groupby(
                    steps(begin, end - 1), lambda t: demand.bits(t, t + 1) > cap > got.bits(t, t + 1) / 0.9):
                run = list(found)
                if poor:
                    self.verdict.most('longest run of poor seconds, s', run[-1] - run[0])
                if poor and run[-1] - run[0] > BINDS:
                    text = f'under 90% of the cap in every second for {run[-1] + 1 - run[0]:.2f} s'
                    self.report_late('floor', lane, [(run[0], run[-1] + 1, text)])

    def check_floors(self, lane: Lane, load: Load) -> None:
        arrivals = load.counted + load.doubtful
        packet, train = self.lumps(lane)
        for period, first, last, cap in self.steady_times(lane):
            if cap == BLOCKED:
                continue
            starts = steps(first, last)
            sent = [entry for entry in load.offered if first <= entry[0] <= last + 1]
            came = [entry[1:] for entry in arrivals if first <= entry[1] <= last + 1]
            kind = ' under huge trains' if train > HUGE * cap else ''
            if period.majority and self.record.over_k(period.reachable):
                demand, got = through(sent, period.reachable), through(came, range(self.record.servers))
                shares = ((got.bits(t, t + 1) / cap, t) for t in starts if demand.bits(t, t + 1) > cap)
                self.check_least('floor' + kind, lane, shares, 'of the cap, in the seconds from '
                                 f'{first - self.record.start:.3f} s')
                own = through((e for e in load.passed if first <= e[0] <= last + 1), period.reachable)
                shares = ((own.bits(t, t + 1) / demand.bits(t, t + 1), t) for t in starts
                          if first + 1 <= t <= last - LONGEST_HOLD
                          and 100 * packet < demand.bits(t, t + 1) <= (cap / 2 if kind else cap))
                self.check_least('room under the cap', lane, shares, 'of a demand under the cap')
            for server in set() if self.is_minimum(lane) else period.headless:
                share = min(self.caps(lane, first - 1 - BINDS, last + 1)) / self.record.servers
                demand, got = through(sent, [server]), through(came, [server])
                if all(demand.bits(t, t + 1) > share for t in starts):
                    shares = [((got.bits(t, t + 1) + packet) / share, t) for t in starts]
                    known = not kind and train > packet and all(one >= THIN_TRAINS_LEAST for one, _ in shares)
                    name = THIN_TRAINS if known else 'safe share floor' + kind
                    self.check_least(name, lane, shares, f'of cap / N on s{server}')
                    length = last + 1 - first
                    if length >= 2 and not kind:
                        mean = (got.bits(first, last + 1) / length + packet) / share
                        self.verdict.least('outage floor', mean)
                        if mean < 0.9:
                            self.report('outage floor', lane, first, f'{mean:.2%} of cap / N on s{server}')

    def check_uncapped(self) -> None:
        """Packets in no group, or whose caps are always unlimited, all pass a server that is in service."""
        for flow, packets in zip(self.record.flows, self.packets):
            if self.least_cap(flow) != UNLIMITED:
                continue
            for period in self.timeline:
                begin, serving = max(period.begin, self.record.start) + BINDS, period.served | period.headless
                owed = [i for i in range(bisect_left(packets.sent, begin),
                                         bisect_left(packets.sent, period.end - LONGEST_HOLD))
                        if packets.server[i] in serving]
                lost = [i for i in owed if packets.arrived[i] == NEVER]
                self.verdict.totals.update({'no cap, packets scored': len(owed), 'no cap, lost': len(lost)})
                if len(lost) > self.record.overflowed:
                    at = packets.sent[lost[0]]
                    text = f's{packets.server[lost[0]]} lost the first of {len(lost)} packets'
                    self.report_late('no cap', (flow.src, flow.dst), [(at - 1, at, text)], LATE_TIMER)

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
                    self.report('joining', who, begin, f'forwarded nothing for {wait:.2f} s although added')

    def check_holds(self) -> None:
        """Between hosts, the paths' own delay is unknown, so this is for one host."""
        frozen = [reach.spans(self.timeline, lambda period: server in period.paused) + [
            (fault.begun, fault.done) for fault in self.record.faults
            if fault.action == 'save_disk' and f's{server}' in fault.nodes
        ] for server in range(self.record.servers)]
        for flow, packets in zip(self.record.flows, self.packets):
            huge = 8 * flow.size * flow.train > HUGE * self.least_cap(flow)
            longest, late = 0.0, []
            limit = LONGEST_HUGE_HOLD if huge else LONGEST_HOLD
            for server, sent, arrived in zip(packets.server, packets.sent, packets.arrived):
                if min(longest, limit) < arrived - sent < NEVER:
                    if not any(begin <= arrived and sent <= end for begin, end in frozen[server]):
                        longest = max(longest, arrived - sent)
                        if arrived - sent > limit:
                            late.append((sent, arrived, f's{server} held a packet {arrived - sent:.3f} s'))
            self.verdict.most(f'longest hold{" of a huge train" * huge}, s', longest)
            for miss in sorted(late, key=lambda miss: miss[0] - miss[1])[:1]:
                self.report_late('hold', (flow.src, flow.dst), [miss], max(LATE_TIMER, longest - limit))

    def check_takeovers(self) -> None:
        for lane, begin, end, most in takeovers.stops(self.record, self.packets, self.lanes_of,
                                                      lambda lane: self.caps(lane, -NEVER, NEVER)):
            self.verdict.most(f'longest stop in a takeover, of those held to {most} s', end - begin)
            if end - begin > most:
                until = max(end, begin + 1)  # A starved host takes the same evidence as for a floor.
                self.report_late('takeover', lane, [(begin, until, f'stopped for {end - begin:.3f} s')])
        for server, at in takeovers.withdrawals(self.record):
            self.report('takeover', (f's{server}', '/readyz'), at, 'not ready')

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
        verdict.totals.update({
            'packets sent': sent, 'packets unsent or lost by the checker': record.unsent + record.overflowed,
            'faults and repairs': len(record.faults), 'calls': len(record.calls), 'writes saved': saved,
            'readiness probes': len(record.probes), 'boosts': len(record.boosts),
            "calls with a group's token": record.token_calls,
            'quotas used up': sum(sale.bound != NEVER for sale in record.sales),
            'calls retried': sum(call.attempts > 1 for call in record.calls)})


# Workers inherit this when they fork, which spares copying the record to them.
inherited: list[Judge] = []


def check_inherited(lane: Lane) -> Verdict:
    return inherited[0].check_lane(lane)


def judge(record: Record, packets: list[Packets]) -> Verdict:
    checks = Judge(record, packets)
    inherited[:] = [checks]
    lanes = sorted({lane for flow in record.flows for lane in checks.lanes_of(flow)})
    with multiprocessing.get_context('fork').Pool(3) as pool:
        verdicts = pool.imap(check_inherited, lanes)
        checks.check_validity()
        checks.check_order()
        checks.check_roster()
        checks.check_quorum()
        checks.check_uncapped()
        checks.check_takeovers()
        for server, at, text in service.wrong_readiness(record, checks.timeline):
            checks.report_late('readiness', (f's{server}', '/readyz'), [(at - 1, at, text)])
        if record.one_host:
            checks.check_holds()
        for verdict in verdicts:
            checks.verdict.add(verdict)
    for promise, findings in (('linearizable', history.not_linearizable(record)),
                              ('saved changes', history.lost_changes(record)),
                              ('takeover', takeovers.gaps(record)),
                              ('events', history.wrong_events(record)),
                              ('boosts', plans.wrong_ends(record, checks.timeline)),
                              ('quotas', quotas.wrong_decisions(record, packets, checks.timeline)),
                              ('tokens', record.wrong_token_answers),
                              ('changes go on', service.refusals(record, checks.timeline)),
                              ('status', service.wrong_status(record, checks.timeline, checks.first_packet)),
                              ('packets', (f'{count} {what}' for what, count in record.oddities.items()))):
        for finding in findings:
            checks.verdict.broken[promise].append(finding)
    return checks.verdict
