"""Schedules of faults."""

import random
from typing import Iterable, Iterator

# A step is an action, a target and a value. An episode's steps run in order, a number being a wait.
Step = tuple[str, ...] | float
Episode = list[Step]
HOLD = 4.5
HEAL: Episode = [('heal',)]
START: Episode = [('start', 'all')]
RESUME: Episode = [('resume', 'all')]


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
        'daemons': [
            [('kill_daemon', 's0')],
            [('pause_daemon', 's1'), 2.0],
            [('orphan', 's0'), HOLD, ('start', 's0')],
            [('kill_daemon', 's1')],
            [('pause_daemon', 's0'), 2.0],
            [('kill_daemon', 'routers')],
        ],
        'zones': [
            [('kill', 'zone-a a0'), HOLD, ('kill', 'a1'), HOLD, *START],
            [('partition', 'zone-b a1'), HOLD, ('pause', 'a2'), HOLD, *RESUME, *HEAL],
            [('mute', 'zone-c a2'), HOLD, *HEAL],
            [('freeze', 'zone-c a2'), 3.0, *RESUME],
            [('stop', 'zone-b a1'), HOLD, *START],
            [('wipe', 'zone-a a0'), HOLD],
            [('limits', 'tolerated_dead=1'), HOLD, ('limits', 'tolerated_dead=zone')],
            [('limits', 'min_cap=5Mbps max_servers=256'), 0.5, ('partition', 'zone-a a0'), HOLD, *HEAL],
            [('kill', 'zone-c a2'), ('limits', 'min_cap=10Mbps max_servers=1024'), HOLD, *START],
        ],
    }


def rolling(servers: int) -> list[Episode]:
    """An upgrade, allocators first, with faults while the versions are mixed. Then the way back, and
    the upgrade once more, servers first, to its end.
    """
    def restarts(nodes: Iterable[str]) -> list[Episode]:
        return [[('restart', node)] for node in nodes]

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


def occasional(servers: int, rng: random.Random) -> Iterator[Episode]:
    """For a long run. Only the nodes of the last zone restart, so that the others grow old."""
    last, parts = f's{servers - 1}', scripts(servers)
    episodes = [episode for episode in parts['nodes'] + parts['paths']
                if not {'kill', 'stop', 'wipe'} & {step[0] for step in episode if isinstance(step, tuple)}]
    episodes += [
        [('kill', 'zone-c a2'), HOLD, *START],
        [('partition', 'zone-a a0'), HOLD, *HEAL],
        [('stop', f'a2 {last}'), HOLD, *START],
        [('wipe', f'a2 {last}'), HOLD],
        [('pause', 'a0 a1'), 2 * HOLD, *RESUME],
        [('drain', last), HOLD, ('add', last), HOLD],
        [('cordon', 's1'), HOLD, ('uncordon', 's1')],
        [('limits', 'tolerated_dead=1'), HOLD, ('limits', 'tolerated_dead=zone')],
    ]
    while True:
        yield [*rng.choice(episodes), 4 * HOLD]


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
