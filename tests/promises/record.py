"""What a run leaves behind. Every time is in seconds of the wall clock of the checker's host."""

import json
import math
from array import array
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Callable

NEVER = math.inf
UNLIMITED, BLOCKED = 10**18, 1  # as caps, in bits a second


@dataclass
class Flow:
    """Equal packets between two addresses, split equally over servers that change at the given times."""
    src: str
    dst: str
    size: int
    bps: float
    poisson: bool
    routes: list[tuple[float, list[int]]]
    ecn: bool = False  # its packets may be marked, and it ignores the marks
    train: int = 1  # this many packets go back to back to one server
    network: int = 1


@dataclass
class Packets:
    """One flow's packets, by sequence number. One that did not arrive has the arrival time NEVER."""
    server: array = field(default_factory=lambda: array('H'))
    sent: array = field(default_factory=lambda: array('d'))
    arrived: array = field(default_factory=lambda: array('d'))


@dataclass
class Fault:
    """Took hold at some moment between `begun` and `done`. `others` is the far side of a cut."""
    begun: float
    done: float
    action: str
    nodes: list[str] = field(default_factory=list)
    others: list[str] = field(default_factory=list)
    value: str = ''
    leader: str = ''  # if the replicas were picked by their roles


@dataclass
class Change:
    """A group's new settings, or an address's new group. A group's changes are made one at a time.

    A ceiling is recorded as a group of its own, named GROUP/MEMBER. So is a minimum, in the mode `minimum`.
    """
    sent: float
    acked: float
    group: str
    cap: int = 0
    mode: str = ''
    address: str = ''
    egress_cap: int = 0  # if it differs from `cap`

    def cap_for(self, direction: str) -> int:
        return self.egress_cap if direction == 'egress' and self.egress_cap else self.cap


def is_ceiling(group: str) -> bool:
    return '/' in group


def rate(cap: int) -> int | str:
    """A cap as the API has it."""
    return {UNLIMITED: 'unlimited', BLOCKED: 'blocked'}.get(cap, cap)


@dataclass
class Call:
    """One admin call, from its first attempt to its answer. `status` is 0 if none ever came."""
    begun: float
    done: float
    key: str
    write: bool
    status: int
    value: str = ''
    version: int = 0
    expected: int = 0
    attempts: int = 1


@dataclass
class Sale:
    """A quota of `allowed` bytes, of which `used` had been counted when they were `read`."""
    read: float
    used: int
    allowed: int
    free: float  # the last time that it was seen not to bind
    bound: float = NEVER  # the first time that it was seen to bind


@dataclass
class Record:
    servers: int
    allocators: int
    tolerated_dead: int
    start: float
    end: float
    one_host: bool
    flows: list[Flow] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    changes: list[Change] = field(default_factory=list)
    calls: list[Call] = field(default_factory=list)
    # For each replica, the groups that it listed after the run, with their settings.
    listings: list[dict[str, str]] = field(default_factory=list)
    # What those must hold besides: imported groups, and a digest of the largest group's members.
    bulk: dict[str, str] = field(default_factory=dict)
    # Caps, as "GROUP DIRECTION", whose packets another cap holds back. They are owed no floor.
    held_back: list[str] = field(default_factory=list)
    # The servers that police at ports. There a packet between members pays each end at another moment.
    attached: list[int] = field(default_factory=list)
    # Answers from the servers' /readyz: when it was asked and answered, the server, and whether it was ready.
    probes: list[tuple[float, float, int, bool]] = field(default_factory=list)
    # Answers to `status`: when it was asked, and the problems that it named.
    statuses: list[tuple[float, list[str]]] = field(default_factory=list)
    # When a node had waited for a core, which, and for how long.
    waits: list[tuple[float, str, float]] = field(default_factory=list)
    # The servers of each zone, if the region tolerates a dead zone.
    zones: list[list[int]] = field(default_factory=list)
    # For each replica, what the run added: bytes for each "GROUP DIRECTION", seconds of gaps for each server.
    bills: list[dict[str, int]] = field(default_factory=list)
    # The version and the group of each event that a reader got, in its order. None if nobody read them.
    events: list[tuple[int, str]] | None = None
    # For each boost: the earliest and latest that it was due to end, its last sighting, and when it was gone.
    boosts: list[tuple[float, float, float, float]] = field(default_factory=list)
    sales: list[Sale] = field(default_factory=list)
    # The answers that a group's own tokens got, and those of them that were wrong.
    token_calls: int = 0
    wrong_token_answers: list[str] = field(default_factory=list)
    # What the sink saw that it should not have, and what went wrong in the checker itself.
    oddities: dict[str, int] = field(default_factory=dict)
    unsent: int = 0
    overflowed: int = 0
    errors: list[str] = field(default_factory=list)

    def in_most_zones(self, holds: Callable[[set[int]], bool]) -> bool:
        zones = self.zones or [list(range(self.servers))]
        return sum(holds(set(zone)) for zone in zones) > len(zones) / 2

    def over_k(self, servers: set[int]) -> bool:
        return self.in_most_zones(lambda zone: len(zone & servers) > self.tolerated_dead)

    def all_but_k(self, servers: set[int]) -> bool:
        return self.in_most_zones(lambda zone: len(zone - servers) <= self.tolerated_dead)


def save(folder: Path, record: Record, packets: list[Packets]) -> None:
    (folder / 'record.json').write_text(json.dumps(asdict(record)))
    with (folder / 'packets.bin').open('wb') as file:
        for flow in packets:
            for column in (array('Q', [len(flow.sent)]), flow.server, flow.sent, flow.arrived):
                column.tofile(file)


def load(folder: Path) -> tuple[Record, list[Packets]]:
    fields = json.loads((folder / 'record.json').read_text())
    for name, kind in (('flows', Flow), ('faults', Fault), ('changes', Change), ('calls', Call),
                       ('sales', Sale)):
        fields[name] = [kind(**item) for item in fields.get(name, [])]
    record = Record(**fields)
    packets = [Packets() for _ in record.flows]
    with (folder / 'packets.bin').open('rb') as file:
        for flow in packets:
            count = array('Q')
            count.fromfile(file, 1)
            for column in (flow.server, flow.sent, flow.arrived):
                column.fromfile(file, count[0])
    return record, packets
