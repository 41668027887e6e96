"""Checks the promises about one cap: its limits, its floors and its bill."""

import itertools
from bisect import bisect_left
from collections import defaultdict
from typing import Iterable, Iterator

import members
import reach
from evidence import (BINDS, GRACE, HUGE, LEASE, LONGEST_HOLD, NEXT_TO_NOTHING, STEP, UNCAPPED_FOR, Arrival,
                      Evidence, Load)
from members import Lane
from record import BLOCKED, NEVER, UNLIMITED, is_ceiling
from verdict import THIN_TRAINS, THIN_TRAINS_LEAST, Verdict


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


class CapChecks(Evidence):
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
