"""The clients of the admin API. They change the busy groups, race on others, and read events and bills."""

import hashlib
import http.client
import itertools
import json
import random
import threading
import time
import uuid
from collections import Counter
from typing import Any
from urllib.parse import urlsplit

from record import BLOCKED, NEVER, UNLIMITED, Call, Change, Record, rate
from workload import ASSURED, CEILINGS, EGRESS_CAPS, GROUPS, LARGE_MEMBER, MBPS, MINIMUM, ROAMER

PATIENCE = 15
CHANGES_KEPT = 200_000


class Client:
    """Sends each attempt to a random replica, and retries a write under one idempotency key."""

    def __init__(self, region: dict[str, Any], seed: str, give_up: float, timeout: float = 0.7) -> None:
        self.rng = random.Random(seed)
        self.token = region['token']
        self.give_up = give_up
        self.attempts = 0
        self.replicas = []
        for allocator in region['allocators']:
            url = urlsplit(allocator['admin'])
            kind = http.client.HTTPSConnection if url.scheme == 'https' else http.client.HTTPConnection
            self.replicas.append(kind(url.netloc, timeout=timeout))

    def call(self, method: str, path: str, body: Any = None, expected: int = 0,
             replica: int | None = None) -> tuple[int, Any, int]:
        """The status, the body and the version."""
        headers = {'Authorization': f'Bearer {self.token}'}
        if method != 'GET':
            headers['Idempotency-Key'] = uuid.uuid4().hex
        if expected:
            headers['If-Match'] = f'"{expected}"'
        text = body if body is None or isinstance(body, str) else json.dumps(body)
        self.attempts = 0
        while time.time() < self.give_up:
            self.attempts += 1
            connection = self.rng.choice(self.replicas) if replica is None else self.replicas[replica]
            try:
                connection.request(method, path, text, headers)
                response = connection.getresponse()
                answer = json.loads(response.read())
                # Some good answers are thrown away, as if lost, so that repeats happen in calm times too.
                if response.status not in (429, 503) and self.rng.random() > 0.05:
                    tag = response.getheader('ETag', '0').strip('"')
                    return response.status, answer, answer.get('version') or int(tag)
            except (OSError, http.client.HTTPException):
                connection.close()
            time.sleep(0.02)
        return 0, {}, 0

    def change(self, method: str, record: Record, change: Change, body: Any, path: str = '') -> None:
        record.changes.append(change)
        status, answer, _ = self.call(method, path or f'/v1/groups/{change.group}', body)
        if status // 100 == 2:
            change.acked = time.time()
        elif status:
            record.errors.append(f'{change} was refused: {answer}')

    def listing(self, replica: int) -> dict[str, str]:
        large, roofed, assured = (self.call('GET', f'/v1/groups/{name}', replica=replica)[1]
                                  for name in ('large', 'roofed', 'assured'))
        groups = {f'roofed/{ceiling["member"]}': describe(ceiling | {'mode': roofed['mode']})
                  for ceiling in roofed.get('ceilings', [])}
        for minimum in assured.get('minimums', []):
            groups[f'assured/{minimum["member"]}'] = 'minimum {ingress_rate} {egress_rate}'.format(**minimum)
        groups['members of large'] = digest(large.get('members', []))
        after = ''
        while True:
            _, page, _ = self.call('GET', f'/v1/groups?limit=2000{after}', replica=replica)
            groups.update((group['name'], describe(group)) for group in page.get('groups', []))
            if not page.get('next'):
                return groups
            after = f'&after={page["next"]}'

    def bills(self, replica: int) -> Counter[str]:
        """The billed bytes of each "GROUP DIRECTION", and the seconds of each server's gaps."""
        bills: Counter[str] = Counter()
        for group in GROUPS:
            self.give_up = time.time() + PATIENCE
            status, bill, _ = self.call('GET', f'/v1/usage/{group}?from=30d', replica=replica)
            if status != 200:
                raise OSError(f'a{replica} gave no bill for {group}: {status} {bill}')
            bills.update({f'{group} {way}': bill[way]['bytes'] for way in ('ingress', 'egress')})
            for gap in (gap for interval in bill['intervals'] for gap in interval['gaps']):
                bills[gap['server']] += gap['seconds']
        return bills


def settings(cap: int, mode: str = 'strict', egress_cap: int = 0) -> dict[str, Any]:
    return {'mode': mode, 'ingress_cap': rate(cap), 'egress_cap': rate(egress_cap or cap)}


def digest(members: list[str]) -> str:
    return hashlib.sha256(' '.join(members).encode()).hexdigest()


def describe(group: dict[str, Any]) -> str:
    return f'{group["mode"]} {group["ingress_cap"]} {group["egress_cap"]}'


def set_ceiling(client: Client, record: Record, member: str, cap: int) -> None:
    client.change('PATCH', record, Change(time.time(), NEVER, f'roofed/{member}', cap, 'strict'),
                  {'set_ceilings': [{'member': member, 'ingress_cap': cap, 'egress_cap': cap}]},
                  '/v1/groups/roofed')


def create_groups(client: Client, record: Record) -> None:
    # An earlier run may have left the roaming address in another group, which must let go of it first.
    for name, (cap, mode, members) in sorted(GROUPS.items(), key=lambda item: ROAMER in item[1][2]):
        change = Change(time.time(), NEVER, name, cap, mode, egress_cap=EGRESS_CAPS.get(name, 0))
        client.change('PUT', record, change, settings(cap, mode, change.egress_cap) | {'members': members})
        record.changes += [Change(0, 0, name, address=member) for member in members]
    for member, cap in CEILINGS.items():
        set_ceiling(client, record, member, cap)
        record.changes.append(Change(0, 0, f'roofed/{member}', address=member))
    client.change('PATCH', record, Change(time.time(), NEVER, f'assured/{ASSURED}', MINIMUM, 'minimum'),
                  {'set_minimums': [{'member': ASSURED, 'ingress_rate': MINIMUM, 'egress_rate': MINIMUM}]},
                  '/v1/groups/assured')
    record.changes.append(Change(0, 0, f'assured/{ASSURED}', address=ASSURED))
    if any(change.acked == NEVER for change in record.changes):
        raise OSError(f'the groups could not be created: {record.errors}')


def change_groups(client: Client, record: Record, moments: list[float]) -> None:
    """At each moment, changes one group's cap and one ceiling, and moves one address."""
    caps = itertools.cycle([(10 * MBPS, 'strict'), (30 * MBPS, 'strict'), (12 * MBPS, 'strict'),
                            (25 * MBPS, 'loose'), (20 * MBPS, 'strict'), (UNLIMITED, 'strict'),
                            (BLOCKED, 'strict'), (UNLIMITED, 'strict')])
    ceilings = itertools.cycle([14 * MBPS, 10 * MBPS])
    homes = itertools.cycle(['wide', 'narrow'])
    for at, (cap, mode), ceiling, home in zip(moments, caps, ceilings, homes):
        time.sleep(max(0, at - time.time()))
        client.change('PATCH', record, Change(time.time(), NEVER, 'cut', cap, mode), settings(cap, mode))
        set_ceiling(client, record, next(iter(CEILINGS)), ceiling)
        client.change('PATCH', record, Change(time.time(), NEVER, home, address=ROAMER),
                      {'move_members': [ROAMER]})


def write_large(client: Client, record: Record, kind: str) -> None:
    """Changes the cap of 'large' in a PUT of the most members allowed, or in an import of 30,000 groups."""
    serial = sum(change.group == 'large' and change.cap > 0 for change in record.changes)
    cap = (10 if serial % 2 else 15) * MBPS
    members = [LARGE_MEMBER]
    if kind == 'put':
        members += [f'2001:db8:{serial:x}00:{i >> 12:x}:{(i & 4095) + 1:x}::/125'
                    for i in range(4096, 4096 + 199_999)]
        method, path, body = 'PUT', '', json.dumps(settings(cap) | {'members': members})
    else:
        rows = ['name,mode,ingress_cap,egress_cap,members', f'large,strict,{cap},{cap},{LARGE_MEMBER}']
        for i in range(30_000):
            addresses = ' '.join(f'10.{i >> 8}.{i & 255}.{host}' for host in range(1, 100, 2))
            rows.append(f'imported-{i},strict,{cap + i},{cap},{addresses}')
            record.bulk[f'imported-{i}'] = f'strict {cap + i} {cap}'
        method, path, body = 'POST', '/v1/import', '\n'.join(rows)
    record.bulk['members of large'] = digest(members)
    client.change(method, record, Change(time.time(), NEVER, 'large', cap, 'strict'), body, path)


def race(client: Client, record: Record, number: int, pause: float) -> None:
    """Reads, writes and compare-and-sets on shared groups, and new groups that nothing overwrites."""
    prefix = f'r{int(record.start)}'
    seen: dict[str, int] = {}
    for serial in itertools.count():
        if time.time() > record.end:
            return
        kind = client.rng.choice(['read', 'read', 'write', 'swap', 'create'])
        key = f'{prefix}-{number}-{serial}' if kind == 'create' else f'{prefix}-{client.rng.randrange(3)}'
        body = None if kind == 'read' else settings(100_000 * MBPS + serial * 100 + number)
        expected = seen.get(key, 0) if kind == 'swap' else 0
        begun = time.time()
        status, answer, version = client.call('PUT' if body else 'GET', f'/v1/groups/{key}', body, expected)
        value = describe(body or answer) if body or status == 200 else ''
        record.calls.append(Call(begun, time.time() if status else NEVER, key, bool(body), status, value,
                                 version, expected, client.attempts))
        seen[key] = version
        time.sleep(client.rng.uniform(0, pause))


def read_events(client: Client, record: Record, cursor: str, writers: list[threading.Thread]) -> None:
    """Follows the events from one replica to another, until it has those of the last write."""
    record.events = []
    while True:
        last = not any(writer.is_alive() for writer in writers)
        status, page, _ = client.call('GET', f'/v1/events?after={cursor}')
        if status != 200:
            return
        record.events += [(event['version'], event.get('group', '')) for event in page['events']
                          if 'version' in event]
        cursor = page['next']
        if not page['more']:
            if last:
                return
            time.sleep(0.2)


def watch_status(client: Client, record: Record) -> None:
    while (asked := time.time()) < record.end:
        status, answer, _ = client.call('GET', '/v1/status')
        if status == 200 and client.attempts == 1:
            record.statuses.append((asked, answer['problems']))
        time.sleep(0.25)


def fill_history(client: Client, name: str) -> None:
    """Changes one group until the region has as many changes as it keeps."""
    for serial in itertools.count():
        client.give_up = time.time() + PATIENCE
        status, answer, version = client.call('PUT', f'/v1/groups/{name}', settings(100 * MBPS + serial))
        if status // 100 != 2:
            raise OSError(f'{name} could not be changed: {status} {answer}')
        if version > CHANGES_KEPT:
            return


def delete_raced(client: Client, record: Record) -> None:
    """Leaves the region as large as it was."""
    for key in {call.key for call in record.calls}:
        client.give_up = time.time() + PATIENCE
        client.call('DELETE', f'/v1/groups/{key}')
