"""Checks the admin calls.

Every write carries a value of its own, and the API names each write's version. The history is linearizable if
the order of those versions explains every answer and agrees with real time, so no search is needed.
"""

import itertools
from bisect import bisect_right
from collections import Counter, defaultdict
from typing import Iterator

from record import NEVER, Call, Record, rate


def check_group(calls: list[Call]) -> Iterator[str]:
    saved: dict[int, Call] = {}
    for call in calls:
        if call.write and call.status // 100 == 2 and saved.setdefault(call.version, call) is not call:
            yield f'two writes got one version: {saved[call.version]} and {call}'
    versions = sorted(saved)
    previous = dict(zip(versions, [0] + versions))
    # Each call with the oldest and the newest version that may be current just after it takes effect.
    placed: list[tuple[Call, int, float]] = []
    for call in calls:
        if call.status == 412:
            later = versions[bisect_right(versions, call.expected):]
            if later and saved[later[0]].begun < call.done:
                placed.append((call, later[0], NEVER))
            else:
                yield f'refused although the precondition held: {call}'
        elif call.write and call.status // 100 == 2:
            if call.expected and previous[call.version] != call.expected:
                yield f'saved although the group was at version {previous[call.version]}: {call}'
            placed.append((call, call.version, call.version))
        elif call.status == 404 and not call.write:
            placed.append((call, 0, 0))
        elif call.status == 200:
            if call.version not in saved or saved[call.version].value != call.value:
                yield f'read what no acknowledged write put at that version: {call}'
            placed.append((call, call.version, call.version))
        else:
            yield f'{"an unexpected answer" if call.status else "no answer after every repair"}: {call}'
    ended = sorted(placed, key=lambda entry: entry[0].done, reverse=True)
    newest, witness = 0, None
    for call, _, version in sorted(placed, key=lambda entry: entry[0].begun):
        while ended and ended[-1][0].done < call.begun:
            earlier, least, _ = ended.pop()
            if least > newest:
                newest, witness = least, earlier
        if version < newest or (call.write and version == newest):
            yield f'{call} began after {witness} had ended'


def not_linearizable(record: Record) -> Iterator[str]:
    by_group = defaultdict(list)
    for call in record.calls:
        by_group[call.key].append(call)
    for calls in by_group.values():
        yield from check_group(calls)


def lost_changes(record: Record) -> Iterator[str]:
    final = {change.group: f'{change.mode} {rate(change.cap)} {rate(change.cap_for("egress"))}'
             for change in record.changes if change.cap} | record.bulk
    for call in sorted(record.calls, key=lambda call: call.version):
        if call.write and call.status // 100 == 2:
            final[call.key] = call.value
    for replica, listing in enumerate(record.listings):
        for group, value in final.items():
            if listing.get(group) != value:
                yield f'a{replica} has {listing.get(group)} for {group}, and not {value}'


def wrong_events(record: Record) -> Iterator[str]:
    """Each saved write of the racing clients has one event, and all come in the order of their versions."""
    if record.events is None:
        return
    for (earlier, _), (later, _) in itertools.pairwise(record.events):
        if later < earlier:
            yield f'version {later} came after {earlier}'
    raced = {call.key for call in record.calls}
    saved = Counter((call.version, call.key) for call in record.calls
                    if call.write and call.status // 100 == 2)
    read = Counter((version, group) for version, group in record.events if group in raced)
    for (version, group), _ in sorted(((saved - read) + (read - saved)).items()):
        yield f'{group} at version {version}: {saved[version, group]} writes, {read[version, group]} events'
