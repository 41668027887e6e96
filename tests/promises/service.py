"""Checks that changes are accepted, and that servers tell routers and operators the truth."""

from typing import Callable, Iterator

import reach
from record import Record

SETTLES = 2.0
# A server on its own has used up its lease and its grace by then.
FALLS = 0.8
# The clients try replicas at random, and wait out those that are paused or cut off.
LONG_ENOUGH = 4.0
# What has failed for this long must be in `status`, and a call for that is answered within the second.
SHOWS_WITHIN, STATUS_TAKES = 3.0, 0.7


def refusals(record: Record, timeline: list[reach.Period]) -> Iterator[str]:
    saved = [call.done for call in record.calls if call.write and call.status // 100 == 2]
    for period in timeline:
        begin, end = max(period.begin, record.start), min(period.end, record.end)
        tried = any(call.write and call.begun < end - SETTLES and begin + SETTLES < call.done
                    for call in record.calls)
        if period.writable and tried and end - begin >= LONG_ENOUGH:
            if not any(begin < at < end for at in saved):
                yield f'no write was saved from {begin - record.start:.3f} to {end - record.start:.3f} s'


def wrong_status(record: Record, timeline: list[reach.Period],
                 first_packet: Callable[[int, float], float]) -> Iterator[str]:
    saved = [call.done for call in record.calls if call.write and call.status // 100 == 2]
    for asked, problems in record.statuses:
        begin, end = asked - SHOWS_WITHIN, asked + STATUS_TAKES
        if begin < record.start or record.end < end:
            continue
        periods = [period for period in timeline if period.begin < end and begin < period.end]
        when = f'at {asked - record.start:.3f} s: {problems}'
        for server in set(range(record.servers)).difference(*(period.absent for period in periods)):
            if first_packet(server, begin) > end and f's{server}' not in ' '.join(problems).split():
                yield f's{server} forwards nothing, and is not named {when}'
        # On slow disks and paths, the clients give up sooner than a command would.
        is_clear = all(period.writable or period.no_quorum for period in periods)
        if is_clear and not problems and not any(begin < at < end for at in saved):
            yield f'no write is saved, and it is healthy {when}'


def wrong_readiness(record: Record, timeline: list[reach.Period]) -> Iterator[tuple[int, float, str]]:
    for server in range(record.servers):
        probes = [probe for probe in record.probes if probe[2] == server]
        toggles = [(fault.begun, fault.done + SETTLES) for fault in record.faults
                   if fault.action in ('cordon', 'uncordon') and f's{server}' in fault.nodes]
        toggles += [(wake.begun, wake.done + SETTLES)
                    for wake in reach.blind_wakings(record, timeline, server)]
        for state, expected, delay, holds in (
                ('in service', True, SETTLES, lambda p: p.calm and server in p.served - p.cordoned),
                ('on an even share', True, SETTLES, lambda p: server in p.headless - p.cordoned),
                ('cordoned', False, SETTLES, lambda p: server in p.served & p.cordoned),
                ('drained', False, SETTLES, lambda p: server in p.leaving),
                ('alone', False, FALLS, lambda p: server in p.alone & p.deaf - p.paused)):
            for begin, end in reach.spans(timeline, holds):
                wrong = [asked for asked, answered, _, ready in probes
                         if ready != expected and begin + delay < asked and answered < end
                         and not any(since < answered and asked < until for since, until in toggles)]
                if wrong:
                    yield server, wrong[0], f'{state}, but {"not " * expected}ready in {len(wrong)} answers'
