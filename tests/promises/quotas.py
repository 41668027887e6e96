"""Keeps selling the group `metered` a few seconds more of quota, and checks when each ran out."""

import time
from typing import Iterator

import reach
from admin import Client
from record import NEVER, Change, Packets, Record, Sale
from workload import GROUPS, MBPS, METERED

PATH = '/v1/groups/metered'
SOLD, OVER = GROUPS['metered'][0], 10 * MBPS
VOLUME, HELD_SECONDS = 6 * SOLD // 8, 4
BINDS_WITHIN = 3.0


def is_bound(client: Client) -> bool | None:
    status, group, _ = client.call('GET', PATH)
    return group.get('in_force', {}).get('quota_reached', False) if status == 200 else None


def sell(client: Client, record: Record, first: bool) -> bool:
    """The first sale sets the quota, and the others top it up. The reads date the lower cap."""
    status, count, _ = client.call('GET', f'{PATH}/quota')
    if status != 200:
        return False
    allowed = count['used_bytes'] + VOLUME
    sale = Sale(time.time(), count['used_bytes'], allowed, time.time())
    raised = Change(time.time(), NEVER, 'metered', SOLD, 'strict')
    if first:
        client.change('PATCH', record, raised, {'quota': allowed})
    else:
        client.change('POST', record, raised, {'bytes': allowed - count['allowed_bytes']}, f'{PATH}/top-up')
    record.sales.append(sale)
    while (asked := time.time()) < min(record.end, sale.bound + HELD_SECONDS):
        bound = is_bound(client)
        if bound:
            sale.bound = min(sale.bound, time.time())
        elif bound is not None:
            sale.free = asked
        time.sleep(0.05)
    record.changes.append(Change(min(sale.free, sale.bound), min(sale.bound, time.time()), 'metered', OVER,
                                 'strict'))
    return time.time() < record.end


def play(client: Client, record: Record) -> None:
    client.call('DELETE', f'{PATH}/top-up')
    client.call('PATCH', PATH, {'quota': '1PB', 'over_quota': OVER})
    while sell(client, record, not record.sales):
        pass
    client.change('PATCH', record, Change(time.time(), NEVER, 'metered', SOLD, 'strict'), {'quota': 'none'})


def wrong_decisions(record: Record, packets: list[Packets], timeline: list[reach.Period]) -> Iterator[str]:
    arrivals = sorted((arrived, sent, server, flow.size) for flow, some in zip(record.flows, packets)
                      if flow.dst == METERED
                      for server, sent, arrived in zip(some.server, some.sent, some.arrived)
                      if arrived != NEVER)
    unseen = record.overflowed * max((size for *_, size in arrivals), default=0)
    for sale in record.sales:
        name = f'the quota that was sold at {sale.read - record.start:.3f} s'
        most = record.sales[0].used + unseen + sum(size for _, sent, _, size in arrivals if sent < sale.bound)
        if sale.bound != NEVER and most < sale.allowed:
            yield f'{name} bound {sale.allowed - most} bytes early'
        if sale.free > sale.bound:
            yield f'{name} ceased to bind at {sale.free - record.start:.3f} s'
        # A server that a fault has touched may have a gap, which counts for the customer.
        touched = {node for fault in record.faults if sale.read - BINDS_WITHIN < fault.done
                   and fault.begun < sale.free for node in fault.nodes}
        sound = {server for period in timeline if period.begin <= sale.free <= period.end
                 for server in period.reachable if f's{server}' not in touched}
        least, used_up = sale.used, NEVER
        for arrived, sent, server, size in arrivals:
            least += size if sent > sale.read and server in sound else 0
            if least >= sale.allowed:
                used_up = min(used_up, arrived)
        able = reach.spans(timeline, lambda p: p.calm and p.writable and sound <= p.reachable)
        if sale.free > reach.after_lasting(able, used_up, BINDS_WITHIN):
            yield f'{name} did not bind {sale.free - used_up:.3f} s after its last byte'
