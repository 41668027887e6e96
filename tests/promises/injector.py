"""Applies the steps of a schedule to a region, and records them."""

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Callable

from admin import PATIENCE, Client, write_large
from record import NEVER, Fault, Record
from region import OwnRegion

ROSTER_CALLS = {'add': ('PUT', ''), 'drain': ('DELETE', ''), 'remove': ('DELETE', '?powered_off=true'),
                'cordon': ('PUT', '/cordon'), 'uncordon': ('DELETE', '/cordon')}


class Injector:
    def __init__(self, region: OwnRegion, client: Callable[..., Client], record: Record, fleet: dict) -> None:
        self.region, self.record = region, record
        self.client, self.patient_client = client('faults'), client('large', timeout=30)
        self.writer = ThreadPoolExecutor(1)
        self.frozen: dict[str, float] = {}
        self.places = {server['id']: {key: server[key] for key in ('address', 'zone') if server.get(key)}
                       for server in fleet['servers']}
        self.allocators = [f'a{i}' for i in range(record.allocators)]
        self.servers = [f's{i}' for i in range(record.servers)]
        self.zones = {f'zone-{name}': [f's{i}' for i in zone] for name, zone in zip('abc', record.zones)}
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
        body = self.places[server] if action == 'add' else None
        status, answer, _ = self.client.call(method, f'/v1/servers/{server}{suffix}', body)
        if status // 100 != 2:
            self.record.errors.append(f'{action} {server} failed: {status} {answer}')
        self.record.faults.append(Fault(begun, time.time(), action, [server]))

    def change_region(self, method: str, path: str, body: dict | None = None) -> None:
        """It is no fault, and excuses nothing."""
        self.client.give_up = time.time() + PATIENCE
        status, answer, _ = self.client.call(method, path, body)
        if status != 200:
            self.record.errors.append(f'{path} failed: {status} {answer}')

    def restart(self, nodes: set[str]) -> None:
        """An attached server is replaced while it runs."""
        if attached := sorted(nodes & self.region.attached):
            self.run(Fault(time.time(), NEVER, 'take_over', attached))
            self.record.faults.append(Fault(time.time(), time.time(), 'start', attached))
        for action in ('stop', 'start'):
            self.apply(action, ' '.join(sorted(nodes - self.region.attached)))

    def apply(self, action: str, target: str = '', value: str = '') -> None:
        if action in self.region.lacks:
            return
        if action == 'freeze' and not self.region.clocks:
            action = 'pause'
        if action == 'install':
            self.region.install(target)
            return
        if action == 'restart':
            self.restart(set(target.split()))
            return
        if action == 'finish':
            self.change_region('POST', '/v1/upgrade/finish')
            return
        if action == 'limits':
            limits = dict(limit.split('=') for limit in target.split())
            self.change_region('PATCH', '/v1/limits',
                               {name: int(text) if text.isdigit() else text for name, text in limits.items()})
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
                 'servers': self.servers, 'allocators': self.allocators, **self.zones,
                 'routers': sorted(self.region.attached),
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
                self.region.clocks.miss(node, time.time() - self.frozen.pop(node))
        try:
            self.region.fault(action, nodes, fault.value)
        except OSError as error:
            self.record.errors.append(f'{action} {nodes} failed: {error}')
        fault.done = time.time()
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
