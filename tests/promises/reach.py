"""Who could talk to whom, and when, worked out from the faults alone."""

import itertools
from dataclasses import dataclass, field
from typing import Callable, Iterator

from record import NEVER, Fault, Record

START_UP = 2.0
HEARTBEAT = 0.1
REPAIRS = ('start', 'resume', 'heal', 'save_disk')
Span = tuple[float, float]


def numbers(servers: set[str]) -> set[int]:
    return {int(name[1:]) for name in servers}


@dataclass
class World:
    down: set[str] = field(default_factory=set)
    paused: set[str] = field(default_factory=set)
    starting: set[str] = field(default_factory=set)
    # Servers that may have had no lease since their start, and no other proof that their tables are
    # current. They forward nothing, and count against K.
    unleased: set[str] = field(default_factory=set)
    # Servers that have taken even shares in this outage and kept their disks, and those that still run.
    recorded: set[str] = field(default_factory=set)
    veterans: set[str] = field(default_factory=set)
    # The replica that led as the majority was lost, while it runs.
    survivor: str = ''
    # Replicas on an old or empty disk that have not yet had all the others to catch up from.
    stale: set[str] = field(default_factory=set)
    # Servers that were told to leave the roster, and those that were added and have not yet forwarded.
    drained: set[str] = field(default_factory=set)
    joining: set[str] = field(default_factory=set)
    cordoned: set[str] = field(default_factory=set)
    slow_disks: set[str] = field(default_factory=set)
    lost: set[tuple[str, str]] = field(default_factory=set)
    slow: list[tuple[str, float, float]] = field(default_factory=list)

    def apply(self, fault: Fault) -> None:
        action, nodes = fault.action, set(fault.nodes)
        if action in ('kill', 'stop', 'take_over', 'wipe', 'rewind'):
            self.veterans -= nodes
        if any(node[0] == 'a' for node in nodes):
            self.survivor = fault.leader if action == 'kill' and fault.leader not in nodes else ''
        if action in ('kill', 'stop', 'take_over'):
            self.down |= nodes
        if action in ('start', 'wipe', 'rewind'):
            self.down -= nodes
            self.starting |= {node for node in nodes if node[0] == 's'}
            self.unleased |= {node for node in nodes if node[0] == 's'}
        if action in ('wipe', 'rewind'):
            self.stale |= {node for node in nodes if node[0] == 'a'}
            self.recorded -= nodes
        if action in ('kill', 'wipe', 'rewind', 'resume'):
            self.paused -= nodes
        if action == 'ready':
            self.starting -= nodes
        if action in ('drain', 'remove'):
            self.drained |= nodes
            self.joining -= nodes
        if action == 'add':
            self.drained -= nodes
            self.joining |= nodes
        if action == 'joined':
            self.joining -= nodes
        if action == 'cordon':
            self.cordoned |= nodes
        if action == 'uncordon':
            self.cordoned -= nodes
        if action == 'slow_disk':
            self.slow_disks |= nodes
        if action in ('pause', 'freeze'):
            self.paused |= nodes
        if action in ('partition', 'mute'):
            self.lost |= set(itertools.product(nodes, fault.others))
        if action == 'partition':
            self.lost |= set(itertools.product(fault.others, nodes))
        if action == 'degrade':
            value = {k: float(v) for k, v in (item.split('=') for item in fault.value.split())}
            round_trip = 2 * (value.get('delay_ms', 0) + value.get('jitter_ms', 0))
            self.slow += [(node, round_trip, value.get('loss', 0)) for node in nodes]
        if action == 'heal':
            self.lost, self.slow, self.slow_disks = set(), [], set()

    def can_pledge(self, server: str, record: Record) -> bool:
        """Whether a server that restarted without a majority has one of the manual's three proofs."""
        peers = {f's{i}' for i in range(record.servers) if self.prompt(server, f's{i}')}
        if self.slow_disks or self.drained or self.joining:
            return False
        return (record.all_but_k(numbers(peers - self.unleased))
                or server in self.recorded and bool(peers & self.veterans)
                or record.all_but_k(numbers(peers)) and bool(self.survivor)
                and all(self.prompt(peer, self.survivor) for peer in peers))

    def replicas_whole(self) -> bool:
        troubled = self.down | self.paused | self.slow_disks | {node for node, _, _ in self.slow}
        return not (any(node[0] == 'a' for node in troubled)
                    or any(one[0] == other[0] == 'a' for one, other in self.lost))

    def runs(self, node: str) -> bool:
        return node not in self.down and node not in self.paused

    def hears(self, listener: str, speaker: str) -> bool:
        return self.runs(listener) and self.runs(speaker) and (speaker, listener) not in self.lost

    def linked(self, one: str, other: str) -> bool:
        return self.hears(one, other) and self.hears(other, one)

    def prompt(self, one: str, other: str) -> bool:
        """A path on which the promises of speed are owed."""
        slow = [entry for entry in self.slow if entry[0] in (one, other)]
        return (self.linked(one, other) and not {one, other} & (self.starting | self.stale)
                and sum(entry[1] for entry in slow) < 50 and sum(entry[2] for entry in slow) < 0.05)


@dataclass
class Period:
    """A time in which no fault began or ended. While one was taking hold, only what held on both sides."""
    begin: float
    end: float
    calm: bool
    majority: bool
    reachable: set[int]
    cut_off: set[int]
    deaf: set[int]
    paused: set[int]
    headless: set[int]
    # Servers that exchange messages with no other node, and whether no majority can store a write.
    alone: set[int]
    no_quorum: bool
    # Servers that may be outside the roster. `leaving` and `joining` are those that can act on the change.
    absent: set[int]
    leaving: set[int]
    joining: set[int]
    # Servers that are owed full service, those that are cordoned, and whether changes must be accepted.
    served: set[int]
    cordoned: set[int]
    writable: bool


def describe(world: World, record: Record, begin: float, end: float) -> Period:
    allocators = [f'a{i}' for i in range(record.allocators)]
    servers = {i: f's{i}' for i in range(record.servers)}
    quorum = record.allocators // 2 + 1

    def reaching(link: Callable[[str, str], bool]) -> set[int]:
        return {i for i, name in servers.items() if sum(link(name, a) for a in allocators) >= quorum}

    majority = any(all(world.prompt(a, b) for a, b in itertools.combinations_with_replacement(some, 2))
                   for some in itertools.combinations(allocators, quorum))
    informed = set(allocators)
    while more := {s for s in servers.values()
                   if s not in informed and any(world.hears(s, node) for node in informed)}:
        informed |= more
    cut_off = set(servers) - reaching(world.linked)
    drained, joining, cordoned = map(numbers, (world.drained, world.joining, world.cordoned))
    absent, prompt = drained | joining, reaching(world.prompt)
    served = prompt if majority and record.over_k(prompt - absent) else set()
    running = {i for i, name in servers.items() if world.runs(name) and
               (name not in world.unleased or world.can_pledge(name, record))} - absent
    headless = (len(cut_off) == record.servers and record.all_but_k(running)
                and all(world.prompt(servers[a], servers[b]) for a, b in itertools.combinations(running, 2)))
    nodes = [*allocators, *servers.values()]
    alone = {i for i in cut_off if not any(world.linked(servers[i], n) for n in nodes if n != servers[i])}
    no_quorum = all(sum(world.hears(b, a) for b in allocators) < quorum for a in allocators)
    return Period(begin, end, True, majority, prompt - absent, cut_off,
                  {i for i, name in servers.items() if name not in informed},
                  {i for i, name in servers.items() if name in world.paused}, running if headless else set(),
                  alone, no_quorum, absent, drained & served,
                  set() if world.slow_disks else joining & served, served - absent, cordoned,
                  len(served) > record.servers * 3 / 4 and not world.slow_disks)


def periods(record: Record, first_packet: Callable[[int, float], float]) -> list[Period]:
    """`first_packet(server, t)` is the first arrival of a packet sent after t; it shows a server ready."""
    faults = list(record.faults)
    for fault in record.faults:
        if fault.action == 'add':
            for node in fault.nodes:
                if (at := first_packet(int(node[1:]), fault.done)) != NEVER:
                    faults.append(Fault(at, at, 'joined', [node]))
        if fault.action in ('start', 'wipe', 'rewind'):
            for node in (node for node in fault.nodes if node[0] == 's'):
                at = min(first_packet(int(node[1:]), fault.done), fault.done + START_UP)
                faults.append(Fault(at, at, 'ready', [node]))
    world, result, at = World(), [], -NEVER
    for fault in sorted(faults, key=lambda fault: fault.begun):
        before = describe(world, record, at, max(at, fault.begun))
        if before.end - at > START_UP and world.replicas_whole():
            world.stale = set()
            before = describe(world, record, at, before.end)
        if before.majority and before.end - at > START_UP:
            world.unleased -= {f's{i}' for i in before.reachable}
            world.recorded, world.veterans = set(), set()
        if before.end - at > START_UP and not world.slow_disks:
            names = {f's{i}' for i in before.headless}
            world.unleased -= names
            world.recorded |= names
            world.veterans |= names
        world.apply(fault)
        at = max(at, fault.done)
        after = describe(world, record, at, NEVER)
        result += [before, Period(before.end, at, False, before.majority and after.majority,
                                  before.reachable & after.reachable, before.cut_off & after.cut_off,
                                  before.deaf & after.deaf, before.paused | after.paused, set(),
                                  before.alone & after.alone, before.no_quorum and after.no_quorum,
                                  before.absent | after.absent, before.leaving & after.leaving,
                                  before.joining & after.joining, before.served & after.served,
                                  before.cordoned & after.cordoned, before.writable and after.writable)]
    if world.replicas_whole():
        world.stale = set()
    return result + [describe(world, record, at, NEVER)]


def spans(timeline: list[Period], holds: Callable[[Period], bool]) -> list[Span]:
    """The longest unbroken times for which `holds` was true."""
    runs = (list(run) for held, run in itertools.groupby(timeline, holds) if held)
    return [(run[0].begin, run[-1].end) for run in runs]


def blind_wakings(record: Record, timeline: list[Period], server: int) -> list[Fault]:
    """When the server woke with a stopped clock, and was out of reach before its next heartbeat."""
    reachable = spans(timeline, lambda period: server in period.reachable)
    wakings, frozen = [], False
    for fault in sorted((f for f in record.faults if f's{server}' in f.nodes), key=lambda f: f.begun):
        if fault.action == 'resume' and frozen:
            if not any(begin <= fault.done and fault.done + HEARTBEAT <= end for begin, end in reachable):
                wakings.append(fault)
        if fault.action in ('freeze', 'resume', 'kill', 'wipe', 'rewind'):
            frozen = fault.action == 'freeze'
    return wakings


def new_faults(record: Record) -> list[Span]:
    """When a fault took hold on other nodes than the last one did."""
    faults = sorted((fault for fault in record.faults if fault.action not in REPAIRS), key=lambda f: f.begun)
    firsts = (next(same) for _, same in itertools.groupby(faults, lambda fault: set(fault.nodes)))
    return [(fault.begun, fault.done) for fault in firsts]


def between(breaks: list[Span], begin: float, end: float) -> Iterator[Span]:
    for since, until in sorted(breaks) + [(end, end)]:
        if begin < min(since, end):
            yield begin, min(since, end)
        begin = max(begin, until)


def after_lasting(times: list[Span], since: float, length: float) -> float:
    """When one of the spans has first lasted for `length` since `since`."""
    return next((max(begin, since) + length for begin, end in times if max(begin, since) + length <= end),
                NEVER)
