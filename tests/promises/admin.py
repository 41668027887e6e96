"""The clients of the admin API: one that changes the busy groups, and several that race on other groups."""

import http.client
import itertools
import json
import random
import time
import uuid
from typing import Any
from urllib.parse import urlsplit

from record import NEVER, Call, Change, Record
from workload import EGRESS_CAPS, GROUPS, MBPS, ROAMER

PATIENCE = 15


class Client:
    """Sends each attempt to a random replica, and retries a write under one idempotency key."""

    def __init__(self, region: dict[str, Any], seed: str, give_up: float) -> None:
        self.rng = random.Random(seed)
        self.token = region['token']
        self.give_up = give_up
        self.attempts = 0
        self.replicas = []
        for allocator in region['allocators']:
            url = urlsplit(allocator['admin'])
            kind = http.client.HTTPSConnection if url.scheme == 'https' else http.client.HTTPConnection
            self.replicas.append(kind(url.netloc, timeout=0.7))

    def call(self, method: str, path: str, body: Any = None, expected: int = 0,
             replica: int | None = None) -> tuple[int, Any, int]:
        """The status, the body and the version."""
        headers = {'Authorization': f'Bearer {self.token}'}
        if method != 'GET':
            headers['Idempotency-Key'] = uuid.uuid4().hex
        if expected:
            headers['If-Match'] = f'"{expected}"'
        self.attempts = 0
        while time.time() < self.give_up:
            self.attempts += 1
            connection = self.rng.choice(self.replicas) if replica is None else self.replicas[replica]
            try:
                connection.request(method, path, None if body is None else json.dumps(body), headers)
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

    def change(self, method: str, record: Record, change: Change, body: dict[str, Any]) -> None:
        record.changes.append(change)
        status, answer, _ = self.call(method, f'/v1/groups/{change.group}', body)
        if status // 100 == 2:
            change.acked = time.time()
        elif status:
            record.errors.append(f'{change} was refused: {answer}')

    def listing(self, replica: int) -> dict[str, str]:
        groups: dict[str, str] = {}
        after = ''
        while True:
            _, page, _ = self.call('GET', f'/v1/groups?limit=2000{after}', replica=replica)
            groups.update((group['name'], describe(group)) for group in page.get('groups', []))
            if not page.get('next'):
                return groups
            after = f'&after={page["next"]}'


def settings(cap: int, mode: str = 'strict', egress_cap: int = 0) -> dict[str, Any]:
    return {'mode': mode, 'ingress_cap': cap, 'egress_cap': egress_cap or cap}


def describe(group: dict[str, Any]) -> str:
    return f'{group["mode"]} {group["ingress_cap"]} {group["egress_cap"]}'


def create_groups(client: Client, record: Record) -> None:
    # An earlier run may have left the roaming address in another group, which must let go of it first.
    for name, (cap, mode, members) in sorted(GROUPS.items(), key=lambda item: ROAMER in item[1][2]):
        change = Change(time.time(), NEVER, name, cap, mode, egress_cap=EGRESS_CAPS.get(name, 0))
        client.change('PUT', record, change, settings(cap, mode, change.egress_cap) | {'members': members})
        record.changes += [Change(0, 0, name, address=member) for member in members]
    if any(change.acked == NEVER for change in record.changes):
        raise OSError(f'the groups could not be created: {record.errors}')


def change_groups(client: Client, record: Record, moments: list[float]) -> None:
    """At each moment, changes one group's cap and moves one address."""
    caps = itertools.cycle([(10, 'strict'), (30, 'strict'), (12, 'strict'), (25, 'loose'), (20, 'strict')])
    homes = itertools.cycle(['wide', 'narrow'])
    for at, (cap, mode), home in zip(moments, caps, homes):
        time.sleep(max(0, at - time.time()))
        client.change('PATCH', record, Change(time.time(), NEVER, 'cut', cap * MBPS, mode),
                      settings(cap * MBPS, mode))
        client.change('PATCH', record, Change(time.time(), NEVER, home, address=ROAMER),
                      {'move_members': [ROAMER]})


def race(client: Client, record: Record, number: int) -> None:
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
        time.sleep(client.rng.uniform(0, 0.02))
