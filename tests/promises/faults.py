"""Fault schedules, and their application through `tidegate cluster fault` and the admin API."""

import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Callable, Iterable, Iterator

from admin import PATIENCE, Client, write_large
from host import Clocks
from record import NEVER, Fault, Record

# A step is an action, a target and a value. An episode's steps run in order, a number being a wait.
Step = tuple[str, ...] | float
Episode = list[Step]
HOLD = 4.5
HEAL: Episode = [('heal',)]
START: Episode = [('start', 'all')]
RESUME: Episode = [('resume', 'all')]
ROSTER_CALLS = {'add': ('PUT', ''), 'drain': ('DELETE', ''), 'remove': ('DELETE', '?powered_off=true'),
                'cordon': ('PUT', '/cordon'), 'uncordon': ('DELETE', '/cordon')}


def scripts(servers: int) -> dict[str, list[Episode]]:
    """Every kind of fault, in parts that each take about two minutes and leave the region whole."""
    third = ' '.join(f's{i}' for i in range(max(1, servers // 3)))
    last = f's{servers - 1}'
    all_but_a2: Episode = [('kill', 'allocators servers'), 1.0, ('start', 'a0 a1 servers'), 7.0, *START]
    return {
        'nodes': [
            [('kill', third), HOLD, *START],
            [('pause', third), HOLD, *RESUME],
            [('kill', 'leader'), HOLD, *START],
            [('pause', 'leader'), HOLD, *RESUME],
            [('stop', 's1 leader'), HOLD, *START],
            [('wipe', 's2 leader'), HOLD],
            [step for _ in range(6) for step in (('pause', third), 0.25, *RESUME, 0.3)],
            [('freeze', third), 3.0, *RESUME],
            [('freeze', 'leader'), 1.5, *RESUME],
            [step for length in (0.05, 0.15, 0.3, 0.5) for step in (('freeze', 's1'), length, *RESUME, 0.6)],
            [('freeze', 'allocators'), 2.0, *RESUME],
            [('freeze', 's0 leader'), 1.5, *RESUME],
            [('freeze', 's0'), ('partition', 's0'), 1.5, *RESUME, 3.0, *HEAL],
            [('freeze', 'allocators servers'), 1.5, *RESUME],
        ],
        'paths': [
            [('partition', third), HOLD, *HEAL],
            [('mute', third), HOLD, *HEAL],
            [('partition', 's1'), HOLD, *HEAL],
            [('partition', f'{third} leader'), HOLD, *HEAL],
            [('mute', 'allocators', third), HOLD, *HEAL],
            [('partition', 'leader', 'servers'), HOLD, *HEAL],
            [('degrade', 'servers', 'delay_ms=10 jitter_ms=5 loss=0.02'), HOLD, *HEAL],
            [('partition', 'leader', 'followers'), HOLD, *HEAL],
            [('degrade', 's0 leader', 'delay_ms=100 jitter_ms=100 loss=0.3'), HOLD, *HEAL],
            [step for _ in range(5) for step in (('partition', f'{third} leader'), 0.55, *HEAL, 0.35)],
            [('slow_disk', 'leader', 'delay_ms=2000'), HOLD, *HEAL],
            [('slow_disk', 'allocators', 'delay_ms=400'), 2.0, ('kill', 'leader'), HOLD, *HEAL, *START],
            [('slow_disk', 'servers', 'delay_ms=1000'), ('kill', 'follower'), HOLD, *HEAL, *START],
        ],
        'outages': [
            [('kill', 'a0 a1'), HOLD, ('start', 'a0'), HOLD, *START],
            [('kill', 's0'), 1.5, ('pause', 'leader follower'), HOLD, *RESUME, *START],
            [('save_disk', 'a0'), ('kill', 'a2'), 2.0, ('kill', 'a1'), ('rewind', 'a0'), ('start', 'a2'),
             HOLD, *START],
            [('kill', 'allocators servers'), 1.0, *START, 1.0],
            all_but_a2,
            [('kill', 'allocators'), HOLD, ('kill', third), 0.5, ('start', third), 6.0, ('wipe', last), 6.0,
             *START],
            [('kill', f'followers {third}'), 1.0, ('start', third), 6.0, *START],
            [('cordon', 's1'), 3.0, ('stop', 's1'), ('start', 's1'), HOLD, ('uncordon', 's1')],
        ],
        'fleet': [
            [('drain', last), 0.3, ('kill', 'leader'), ('pause', 's0'), HOLD, *START, *RESUME],
            [('partition', third), 1.0, ('add', last), HOLD, *HEAL],
            [('mute', third), 1.0, ('drain', last), HOLD, *HEAL],
            [('add', last), 1.0, ('kill', 'a0 a1'), HOLD, *START],
            [('drain', last), 2.1, ('kill', 'a1 a2'), HOLD, *START],
            [('kill', 'leader'), 0.5, ('add', last), 2.0, ('pause', last), 1.0, *RESUME, HOLD, *START],
            [('kill', last), 3.0, ('remove', last), HOLD, *START, ('add', last), 2.0],
            [('write', 'put'), 3.0],
            [('write', 'import'), 8.0],
            [('write', 'put'), 0.4, ('kill', 'leader'), HOLD, *START],
        ],
    }


def rolling(servers: int) -> list[Episode]:
    """An upgrade, allocators first, with faults while the versions are mixed. Then the way back, and
    the upgrade once more, servers first, to its end.
    """
    def restarts(nodes: Iterable[str]) -> list[Episode]:
        return [[('stop', node), ('start', node)] for node in nodes]

    names = [f's{i}' for i in range(servers)]
    allocators = ['a0', 'a1', 'a2']
    size = -(-servers // 8)
    batches = [' '.join(names[i:i + size]) for i in range(0, servers, size)]
    half = len(batches) // 2
    return [
        [('install', 'new')], *restarts(allocators),
        *restarts(batches[:half]),
        [('kill', 'leader'), HOLD, *START],
        [('kill', 'a0 a1'), HOLD, *START],
        [('partition', f's0 {names[-1]}'), HOLD, *HEAL],
        *restarts(batches[half:]),
        [HOLD, ('install', 'old')], *restarts(batches), *restarts(allocators),
        [('install', 'new')], *restarts(batches), *restarts(allocators), [('finish',), HOLD],
    ]


def drawn(servers: int, rng: random.Random) -> Iterator[Episode]:
    """Episodes of one to three overlapping faults. At most one replica loses its disk in each.

    Half of them begin by draining a server, or by adding the drained one again.
    """
    def some() -> str:
        names = rng.sample([f's{i}' for i in range(servers)], rng.choice([0, 1, 1, 2, servers // 2]))
        return ' '.join(names + rng.sample(['a0', 'a1', 'a2'], rng.choice([0, 1, 1, 2] if names else [1, 2])))

    drained = ''
    while True:
        episode: Episode = []
        actions = ['kill', 'stop', 'pause', 'partition', 'partition', 'mute', 'degrade', 'wipe', 'rewind',
                   'freeze', 'slow_disk']
        disk = rng.choice(['a0', 'a1', 'a2'])
        for action in rng.sample(actions, rng.choice([1, 2, 3])):
            step = (action, rng.choice([some(), some(), 'leader']))
            if action in ('wipe', 'rewind'):
                step = (action, f'{disk} s{rng.randrange(servers)}')
            if action == 'rewind':
                episode[:0] = [('save_disk', step[1]), 1.0]
            if action in ('partition', 'mute'):
                step += (rng.choice(['', '', 'servers', 'allocators']),)
            if action == 'degrade':
                step += (f'delay_ms={rng.choice([2, 8, 150])} jitter_ms=4 loss={rng.choice([0.01, 0.4])}',)
            if action == 'slow_disk':
                step += (f'delay_ms={rng.choice([50, 400, 1500])}',)
            episode += [step, rng.choice([0.1, 0.5, 1.2, 3.0])]
        if rng.random() < 0.5:
            step = ('add', drained) if drained else ('drain', f's{rng.randrange(servers)}')
            drained = '' if drained else step[1]
            episode[:0] = [step, rng.choice([0.1, 0.5, 2.0])]
        yield episode + [3.0] + rng.sample(HEAL + RESUME + START, 3)


def length(episodes: list[Episode]) -> float:
    return HOLD + sum(step for episode in episodes for step in [*episode, HOLD] if isinstance(step, float))


def plan(episodes: Iterable[Episode], seconds: float) -> tuple[list[tuple[float, Step]], list[float]]:
    """The steps that fit, each with its time from the start, and the time of each episode's beginning."""
    steps, beginnings, at = [], [], HOLD
    for episode in episodes:
        if at + sum(step for step in episode if isinstance(step, float)) + HOLD > seconds + 1e-6:
            break
        beginnings.append(at)
        for step in episode:
            if isinstance(step, float):
                at += step
            else:
                steps.append((at, step))
        at += HOLD
    return steps, beginnings


class Injector:
    def __init__(self, command: list[str], install: Callable[[str], None], clocks: Clocks,
                 client: Callable[..., Client], record: Record, fleet: dict) -> None:
        self.command, self.install, self.clocks, self.record = command, install, clocks, record
        self.client, self.patient_client = client('faults'), client('large', timeout=30)
        self.writer = ThreadPoolExecutor(1)
        self.frozen: dict[str, float] = {}
        self.addresses = {server['id']: server['address'] for server in fleet['servers']}
        self.allocators = [f'a{i}' for i in range(record.allocators)]
        self.servers = [f's{i}' for i in range(record.servers)]
        self.down: set[str] = set()
        self.paused: set[str] = set()

    def leader(self) -> str:
        """The leader by the first running replica that knows one, or else a0."""
        for index, name in enumerate(self.allocators):
            if name not in self.down | self.paused:
                self.client.give_up = time.time() + 0.3
                leader = self.client.call('GET', '/v1/status', replica=index)[1].get('leader')
                if leader:
                    return leader
        return 'a0'

    def change_roster(self, action: str, server: str) -> None:
        begun = time.time()
        self.client.give_up = begun + PATIENCE
        method, suffix = ROSTER_CALLS[action]
        body = {'address': self.addresses[server]} if action == 'add' else None
        status, answer, _ = self.client.call(method, f'/v1/servers/{server}{suffix}', body)
        if status // 100 != 2:
            self.record.errors.append(f'{action} {server} failed: {status} {answer}')
        self.record.faults.append(Fault(begun, time.time(), action, [server]))

    def apply(self, action: str, target: str = '', value: str = '') -> None:
        if action == 'install':
            self.install(target)
            return
        if action == 'finish':  # It is no fault, and excuses nothing.
            self.client.give_up = time.time() + PATIENCE
            status, answer, _ = self.client.call('POST', '/v1/upgrade/finish')
            if status != 200:
                self.record.errors.append(f'the upgrade did not finish: {status} {answer}')
            return
        if action == 'write':
            self.writer.submit(write_large, self.patient_client, self.record, target)
            return
        if action in ROSTER_CALLS:
            self.change_roster(action, target)
            return
        leader = self.leader() if 'leader' in target or 'follower' in target else ''
        followers = [name for name in self.allocators if name != leader]
        roles = {'leader': [leader], 'followers': followers, 'follower': followers[:1],
                 'servers': self.servers, 'allocators': self.allocators,
                 'all': sorted(self.down if action == 'start' else self.paused)}

        def resolve(names: str) -> list[str]:
            return [node for name in names.split() for node in roles.get(name, [name])]

        nodes, others = resolve(target), []
        if action in ('stop', 'pause', 'freeze'):
            nodes = [node for node in nodes if node not in self.down | self.paused]
        if action in ('partition', 'mute'):
            others = [node for node in resolve(value or 'allocators servers') if node not in nodes]
            value = ' '.join(others)
            if not others:
                return
        if not nodes and action != 'heal':
            return
        self.run(Fault(time.time(), NEVER, action, nodes, others, value, leader))

    def run(self, fault: Fault) -> None:
        action, nodes = 'pause' if fault.action == 'freeze' else fault.action, fault.nodes
        for node in nodes:
            if action in ('kill', 'wipe', 'rewind', 'resume') and node in self.frozen:
                self.clocks.miss(node, time.time() - self.frozen.pop(node))
        words = [word for word in (action, ' '.join(nodes), fault.value) if word]
        result = subprocess.run(self.command + words, capture_output=True, text=True)
        fault.done = time.time()
        if result.returncode:
            self.record.errors.append(f'{action} {nodes} failed: {result.stderr.strip()}')
        self.record.faults.append(fault)
        if fault.action == 'freeze':
            self.frozen |= dict.fromkeys(nodes, fault.done)
        if action in ('kill', 'stop'):
            self.down.update(nodes)
        if action in ('start', 'wipe', 'rewind'):
            self.down.difference_update(nodes)
        if action in ('kill', 'wipe', 'rewind', 'resume'):
            self.paused.difference_update(nodes)
        if action == 'pause':
            self.paused.update(nodes)
