"""A region of three zones whose servers are routers, attached at tcx and at XDP, and relays. It takes root.

Each node has a network namespace, and the checker's own routes between them. The checker sends raw frames:

    customers --- lan0 [attached server] wan0 --- internet
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import takeovers
import traffic
from admin import Client
from record import Flow
from region import ALLOCATORS, OwnRegion
from workload import MIRROR, OUTSIDE, OUTSIDE6

sys.path.append(str(Path(__file__).resolve().parents[1] / 'network'))
from attached_router import kill_with_children, processes_at  # noqa: E402
from network import enter_own_namespaces, eventually, made_on, run, words_for  # noqa: E402

KINDS = ['tcx', 'xdp', 'relay']
CONTROL, ADMIN, HEALTH, DATA, SINK = 7400, 7443, 7480, 4789, 4790
MEMBERS = ('100.64.0.0/10', '2001:db8::/36')
# A router's device, the namespace beyond it, and what it routes there.
SIDES = [('lan0', 'customers', MEMBERS), ('wan0', 'internet', ('0.0.0.0/0', '::/0'))]
# With these, a frame leaves a router with the Ethernet header that traffic.datagram() gives it.
ROUTER_MAC, NEIGHBOUR_MAC = '02:00:00:00:00:02', '02:00:00:00:00:01'
MTU = 1500
ETH_P_ALL, SOL_PACKET, PACKET_IGNORE_OUTGOING = 3, 263, 23


def shell(namespace: str | None, *commands: str) -> None:
    run(['sh', '-ec', '\n'.join(commands)], namespace)


def raw_socket(namespace: str, device: str, protocol: int = 0) -> socket.socket:
    def make() -> socket.socket:
        made = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        made.setsockopt(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1)
        traffic.prepare_sink(made)
        made.bind((device, protocol))
        return made
    return made_on(namespace, make)


class RoutedRegion(OwnRegion):
    lacks = ('degrade', 'slow_disk')

    def __init__(self, options: argparse.Namespace) -> None:
        enter_own_namespaces()  # Everything that it makes ends with this process.
        super().__init__(options)
        self.kinds = {server: KINDS[i % len(KINDS)] for i, server in enumerate(self.servers)}
        self.attached = frozenset(server for server, kind in self.kinds.items() if kind != 'relay')
        self.subnets = {node: f'10.0.{i}' for i, node in enumerate(ALLOCATORS + self.servers)}
        self.processes: dict[str, subprocess.Popen] = {}
        self.lay_links()
        self.sinks = [traffic.open_sink(('0.0.0.0', SINK))]
        self.sinks += [raw_socket(side, name, ETH_P_ALL) for _, side, _ in SIDES for name in self.attached]
        self.create()
        self.start(list(self.subnets))
        client = Client(self.description, 'start', time.time() + 60)
        eventually(lambda: client.call('GET', '/v1/status')[1].get('healthy'))
        if not options.upgrade_from:
            eventually(lambda: all(processes_at(self.port(node, HEALTH))[1] for node in self.attached), 120)

    def lay_links(self) -> None:
        shell(None, 'sysctl -w net.ipv4.ip_forward=1',
              "nft 'table ip faults { chain cuts { type filter hook forward priority 0; }; }'")
        for name in [*self.subnets, *(side for _, side, _ in SIDES)]:
            run(f'ip netns add {name}')
            shell(name, 'ip link set lo up', *(f'sysctl -w net.ipv4.conf.{devices}.{setting}=0'
                                               for devices in ('all', 'default')
                                               for setting in ('rp_filter', 'send_redirects')))
        for node, subnet in self.subnets.items():
            shell(None, f'ip link add name {node} mtu 9500 up type veth peer control mtu 9500 netns {node}',
                  f'ip address add {subnet}.1/24 dev {node}')
            shell(node, f'ip address add {subnet}.2/24 dev control', 'ip link set control up',
                  f'ip route add 10.0.0.0/16 via {subnet}.1')
        for router in self.attached:
            shell(router, 'sysctl -w net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1')
            for device, side, prefixes in SIDES:
                shell(router, f'ip link add {device} address {ROUTER_MAC} up type veth '
                      f'peer name {router} address {NEIGHBOUR_MAC} netns {side}')
                # A veth takes frames from XDP only with GRO.
                shell(side, f'ip link set dev {router} up',
                      *[f'ethtool -K {router} gro on'] * (self.kinds[router] == 'xdp'))
                for prefix, neighbour in zip(prefixes, ('169.254.0.1', 'fe80::1')):
                    shell(router, f'ip neighbour add {neighbour} lladdr {NEIGHBOUR_MAC} dev {device}',
                          f'ip route add {prefix} via {neighbour} dev {device} onlink')

    def port(self, node: str, number: int) -> str:
        return f'{self.subnets[node]}.2:{number}'

    def create(self) -> None:
        allocators = [{'id': node, 'control': self.port(node, CONTROL), 'admin': self.port(node, ADMIN),
                       'zone': zone} for node, zone in zip(ALLOCATORS, 'abc')]
        servers = [{'id': node, 'control': self.port(node, CONTROL), 'health': self.port(node, HEALTH),
                    'zone': 'abc'[3 * i // len(self.servers)], 'threads': 1 + i % 2,
                    **{'tcx': {'attach': ['lan0']},
                       'xdp': {'attach': ['lan0'], 'xdp': ['lan0', 'wan0']},
                       'relay': {'data': self.port(node, DATA), 'next_hop': f'{self.subnets[node]}.1:{SINK}'},
                       }[self.kinds[node]]} for i, node in enumerate(self.servers)]
        shutil.rmtree(self.folder, ignore_errors=True)
        (self.folder / 'logs').mkdir(parents=True)
        (self.folder / 'region.json').write_text(json.dumps({
            'data_dir': 'disks', 'min_cap': '10Mbps', 'allow_plain_http': True, 'tolerated_dead': 'zone',
            'allocators': allocators, 'servers': servers}))
        for node in ALLOCATORS:
            run(self.command('init', node))
        self.description = {
            'token': (self.folder / 'tokens').read_text().split()[-1],
            'allocators': [{'admin': f'http://{self.port(node, ADMIN)}'} for node in ALLOCATORS],
            'servers': [{'data': self.port(node, DATA), 'health': f'http://{self.port(node, HEALTH)}'}
                        for node in self.servers]}

    def command(self, verb: str, node: str) -> list[str]:
        return words_for([self.program, verb, '--config', self.folder / 'region.json', '--id', node], node)

    def sender(self, server: int, flow: Flow) -> traffic.Sender:
        if f's{server}' not in self.attached:
            return super().sender(server, flow)
        out = raw_socket('internet' if flow.src in (OUTSIDE, OUTSIDE6, MIRROR) else 'customers', f's{server}')
        macs = bytes.fromhex((ROUTER_MAC + NEIGHBOUR_MAC).replace(':', ''))
        head = macs + traffic.datagram(flow, hops=1)[traffic.VXLAN.size + len(macs):]
        return lambda tag: out.send(head + tag)

    def fit(self, flow: Flow) -> None:
        """Only relays see networks, and XDP takes no jumbo frames from a veth."""
        if flow.network != Flow.network:
            relays = [i for i, server in enumerate(self.servers) if server not in self.attached]
            flow.routes = [(flow.routes[0][0], relays)]
        else:
            flow.size = min(flow.size, MTU)

    def start(self, nodes: list[str]) -> None:
        def listens(node: str) -> bool:
            if self.processes[node].poll() is not None:
                raise OSError(f'{node} has ended')
            with socket.socket() as probe:
                return not probe.connect_ex((f'{self.subnets[node]}.2', HEALTH if node[0] == 's' else ADMIN))
        for node in nodes:
            with (self.folder / 'logs' / f'{node}.log').open('a') as log:
                command = self.command('server' if node[0] == 's' else 'allocator', node)
                self.processes[node] = subprocess.Popen(command, stderr=log, start_new_session=True)
        eventually(lambda: all(map(listens, nodes)))

    def fault(self, action: str, nodes: list[str], value: str) -> None:
        running = [self.processes[node] for node in nodes]
        for node, process in zip(nodes, running):
            if action == 'stop':
                process.send_signal(signal.SIGTERM)
                process.send_signal(signal.SIGINT)
            if action in ('pause', 'save_disk', 'resume') and process.poll() is None:
                os.killpg(process.pid, signal.SIGCONT if action == 'resume' else signal.SIGSTOP)
            if action in takeovers.ACTIONS:
                self.strike_daemon(action, node)
        if action in ('kill', 'wipe', 'rewind'):
            with ThreadPoolExecutor(len(running)) as killers:
                list(killers.map(kill_with_children, running))
        if action == 'take_over':
            self.start(nodes)
        if action in ('stop', 'kill', 'wipe', 'rewind', 'take_over'):
            eventually(lambda: all(process.poll() is not None for process in running))
        if action in ('stop', 'take_over') and any(process.returncode for process in running):
            raise OSError('a node did not end in order')
        if action in ('save_disk', 'wipe', 'rewind'):
            self.change_disks(action, nodes)
            self.fault('resume' if action == 'save_disk' else 'start', nodes, '')
        if action == 'start':
            self.start(nodes)
        if action in ('partition', 'mute'):
            self.cut(nodes, value.split())
        if action == 'partition':
            self.cut(value.split(), nodes)
        if action == 'heal':
            run('nft flush chain ip faults cuts')

    def strike_daemon(self, action: str, node: str) -> None:
        """An orphan loses its main process too, so nothing starts another."""
        def wake() -> None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(daemon, signal.SIGCONT)
        daemon, standby = processes_at(self.port(node, HEALTH))
        if not standby:
            raise OSError(f'{node} has no standby')
        if action == 'orphan':
            self.processes[node].kill()
        os.kill(daemon, signal.SIGSTOP if action == 'pause_daemon' else signal.SIGKILL)
        threading.Timer(2, wake).start()

    def change_disks(self, action: str, nodes: list[str]) -> None:
        for node in nodes:
            disk, saved = self.folder / 'disks' / node, self.folder / 'saved' / node
            source, target = (disk, saved) if action == 'save_disk' else (saved, disk)
            shutil.rmtree(target, ignore_errors=True)
            if action != 'wipe':
                target.parent.mkdir(exist_ok=True)
                run(['cp', '-a', source, target])

    def cut(self, senders: list[str], receivers: list[str]) -> None:
        ends = (', '.join(f'{self.subnets[node]}.2' for node in side) for side in (senders, receivers))
        run(['nft', 'add rule ip faults cuts ip saddr {%s} ip daddr {%s} drop' % tuple(ends)])
