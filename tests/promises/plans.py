"""Boosts and suspends the group `sold` around each fault, and checks when each boost ended."""

import time
from typing import Iterator

import reach
from admin import Client
from record import BLOCKED, NEVER, Change, Record
from workload import GROUPS

PATH = '/v1/groups/sold'
SOLD = GROUPS['sold'][0]
BOOST_SECONDS, SUSPENSION_SECONDS = 5, 3
# With a majority, a boost's end is saved within this time.
ENDS_WITHIN = 2.0
# Between the region's clock and the checker's, while no clock has stood still.
CLOCK_ERROR = 0.1


def clock_error(record: Record, until: float) -> float:
    """The region's clock falls behind while the clocks of all allocators stand still."""
    faults = sorted((fault for fault in record.faults if fault.begun < until), key=lambda fault: fault.begun)
    return CLOCK_ERROR + sum(
        next((later.done for later in faults if later.action == 'resume' and later.begun > fault.begun),
             until) - fault.begun
        for fault in faults
        if fault.action == 'freeze' and sum(node[0] == 'a' for node in fault.nodes) == record.allocators)


def boost(client: Client, record: Record) -> None:
    """Nobody ends it. The reads only date its end, from which the plan must bind like any change."""
    raised = Change(time.time(), NEVER, 'sold', 2 * SOLD, 'strict')
    body = {'ingress_cap': raised.cap, 'egress_cap': raised.cap, 'for': f'{BOOST_SECONDS}s'}
    client.change('PUT', record, raised, body, f'{PATH}/boost')
    last_seen, gone = raised.sent, NEVER
    while gone == NEVER and time.time() < client.give_up:
        asked = time.time()
        status, group, _ = client.call('GET', PATH)
        if status == 200 and 'in_force' in group:
            last_seen = asked
        elif status == 200:
            gone = time.time()
        time.sleep(0.05)
    record.boosts.append((raised.sent + BOOST_SECONDS, raised.acked + BOOST_SECONDS, last_seen, gone))
    record.changes.append(Change(last_seen, gone, 'sold', SOLD, 'strict'))


def suspend(client: Client, record: Record) -> None:
    client.change('PUT', record, Change(time.time(), NEVER, 'sold', BLOCKED, 'strict'), None,
                  f'{PATH}/suspension')
    time.sleep(SUSPENSION_SECONDS)
    client.change('DELETE', record, Change(time.time(), NEVER, 'sold', SOLD, 'strict'), None,
                  f'{PATH}/suspension')


def play(client: Client, record: Record, moments: list[float]) -> None:
    """At two moments in three, a boost runs out a second later. At the third, a suspension begins."""
    for number, at in enumerate(moments):
        suspends = number % 3 == 2
        time.sleep(max(0, at - (0 if suspends else BOOST_SECONDS - 1) - time.time()))
        if time.time() + BOOST_SECONDS < record.end:
            (suspend if suspends else boost)(client, record)


def wrong_ends(record: Record, timeline: list[reach.Period]) -> Iterator[str]:
    writable = reach.spans(timeline, lambda period: period.writable)
    for earliest, latest, last_seen, gone in record.boosts:
        error = clock_error(record, min(gone, record.end))
        due = f'a boost that was due at {earliest - record.start:.3f} s'
        if gone < earliest - error:
            yield f'{due} had ended {earliest - gone:.3f} s before'
        if gone == NEVER or last_seen > reach.after_lasting(writable, latest + error, ENDS_WITHIN):
            yield f'{due} still held {last_seen - earliest:.3f} s later'
