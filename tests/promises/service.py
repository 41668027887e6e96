"""Checks that changes are accepted, and that servers tell routers the truth."""

from typing import Iterator

import reach
from record import Record

SETTLES = 2.0
# A server on its own has used up its lease and its grace by then.
FALLS = 0.8
# The clients try replicas at random, and wait out those that are paused or cut off.
LONG_ENOUGH = 4.0


def refusals(record: Record, timeline: list[reach.Period]) -> Iterator[str]:
    saved = [call.done for call in record.calls if call.write and call.status // 100 == 2]
    for period in timeline:
        begin, end = max(period.begin, record.start), min(period.end, record.end)
        tried = any(call.write and call.begun < end - SETTLES and begin + SETTLES < call.done
                    for call in record.calls)
        if period.writable and tried and end - begin >= LONG_ENOUGH:
            if not any(begin < at < end for at in saved):
                yield f'no write was saved from {begin - record.start:.3f} to {end - record.start:.3f} s'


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
