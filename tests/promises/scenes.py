"""The second checker on wires, on the library, on two networks, and under an outage policy. It takes root.

Usage: scenes.py wire|library|networks|even-shares|keep-slices OUT [the checker's other options]
"""

import json
import runpy
import subprocess
import sys
from pathlib import Path

import faults
import play
import record as records
import routers
import traffic
from admin import Client
from caps import windows
from judge import Judge
from record import BLOCKED, NEVER, UNLIMITED
from routers import CONTROL, DATA, SINK, RoutedRegion, raw_socket, run, shell, words_for
from workload import MIRROR, OUTSIDE, OUTSIDE6

ROOT = Path(__file__).resolve().parents[2]
POLICIES = ('even-shares', 'keep-slices')


class Edited(RoutedRegion):
    def edit(self, node: dict) -> None:
        """Changes a node's entry in the region file."""

    def command(self, verb: str, node: str) -> list[str]:
        if (verb, node) == ('init', 'a0'):
            path = self.folder / 'region.json'
            region = json.loads(path.read_text())
            for entry in region['allocators'] + region['servers']:
                self.edit(entry)
            path.write_text(json.dumps(region))
        return super().command(verb, node)


class Wires(Edited):
    """Each router is a wire server instead."""

    def __init__(self, options) -> None:
        routers.KINDS[:] = ['tcx', 'tcx', 'relay']
        routers.processes_at = lambda _: (1, 1)
        self.wire_program = Path(options.program).with_name('tidegate-wire')
        super().__init__(options)
        self.wires, self.attached = self.attached, frozenset()

    def edit(self, node: dict) -> None:
        if node.pop('attach', None):
            node |= {'threads': 1, 'wire': {
                side: f'net_af_packet{i},iface={device},framecnt=4096'
                for i, (side, device) in enumerate((('outside', 'wan0'), ('members', 'lan0')))}}
            shell(node['id'], 'sysctl -w net.ipv4.ip_forward=0 net.ipv6.conf.all.disable_ipv6=1')

    def install(self, release: str) -> None:
        super().install(release)
        self.program.with_name('tidegate-wire').unlink(missing_ok=True)
        self.program.with_name('tidegate-wire').symlink_to(self.wire_program)

    def sender(self, server: int, flow) -> traffic.Sender:
        if f's{server}' not in self.wires:
            return super().sender(server, flow)
        out = raw_socket('internet' if flow.src in (OUTSIDE, OUTSIDE6, MIRROR) else 'customers', f's{server}')
        head = traffic.datagram(flow)[traffic.VXLAN.size:]
        return lambda tag: out.send(head + tag)

    def fit(self, flow) -> None:
        """A wire charges only the end on its members' side, so traffic between members goes by relays."""
        if flow.network != type(flow).network or not {flow.src, flow.dst} & {OUTSIDE, OUTSIDE6, MIRROR}:
            relays = [i for i, server in enumerate(self.servers) if server not in self.wires]
            flow.routes = [(flow.routes[0][0], relays)]
        else:
            flow.size = min(flow.size, routers.MTU)


class Libraries(Edited):
    """Each server is examples/forwarder, with addresses beyond loopback and a relay's socket buffer."""

    def __init__(self, options) -> None:
        routers.KINDS[:] = ['relay']
        self.forwarder = options.out.resolve() / 'forwarder'
        source = (ROOT / 'examples/forwarder/forwarder.c').read_text()
        source = source.replace('htonl(INADDR_LOOPBACK)', 'htonl(INADDR_ANY)').replace(
            '  if (bind(', '  next_hop.sin_addr.s_addr = inet_addr(getenv("NEXT_HOP"));\n'
            '  setsockopt(data_socket, SOL_SOCKET, SO_RCVBUFFORCE, &(int){4 << 20}, sizeof(int));\n'
            '  if (bind(')
        library = ROOT / 'build/src/shell/embed'
        subprocess.run(['cc', '-O2', '-D_GNU_SOURCE=', '-include', 'arpa/inet.h', f'-I{ROOT}/include', '-xc',
                        '-', '-o', self.forwarder, f'-L{library}', f'-Wl,-rpath,{library}', '-ltidegate'],
                       input=source, text=True, check=True)
        super().__init__(options)

    def fit(self, flow) -> None:
        pass

    def command(self, verb: str, node: str) -> list[str]:
        if verb != 'server':
            return super().command(verb, node)
        return words_for(['env', f'NEXT_HOP={self.subnets[node]}.1', self.forwarder,
                          self.folder / 'region.json', node, str(DATA), str(SINK)], node)


class Networks(Edited):
    """The second network is 10.1.0.0/16. The judge is not told when one is lost, so that excuses nothing."""

    def edit(self, node: dict) -> None:
        name, subnet = node['id'], self.subnets[node['id']].replace('10.0.', '10.1.')
        shell(None, f'ip address add {subnet}.1/24 dev {name}')
        shell(name, f'ip address add {subnet}.2/24 dev control',
              f'ip route add 10.1.0.0/16 via {subnet}.1 src {subnet}.2')
        node['control'] = [node['control'], f'{subnet}.2:{CONTROL}']

    def lose(self, network: str) -> None:
        run('nft flush chain ip faults cuts')
        if network:
            run(f'nft add rule ip faults cuts ip daddr {network}.0.0/16 drop')


class Dark(Edited):
    """A partition cuts every node from every other."""

    def __init__(self, options) -> None:
        super().__init__(options)
        status, answer, _ = Client(self.description, 'policy', NEVER).call(
            'PUT', '/v1/outage-policy', {'policy': scene})
        if status != 200:
            raise OSError(answer)

    def cut(self, senders: list[str], receivers: list[str]) -> None:
        super().cut(list(self.subnets), list(self.subnets))


def print_each_second(folder: Path) -> None:
    """For each server: what passed of the packets in no group, and of a full cap's cap / N."""
    record, packets = records.load(folder)
    judge = Judge(record, packets)
    full = judge.load_of(('thin', 'ingress')).counted
    share = judge.caps(('thin', 'ingress'), -NEVER, NEVER)[0] / record.servers
    rows = [[[0, 0, 0] for _ in range(record.servers)] for _ in range(int(record.end - record.start) + 3)]
    for some in judge.free:
        for server, sent, arrived in zip(some.server, some.sent, some.arrived):
            cell = rows[int(sent - record.start)][server]
            cell[0], cell[1] = cell[0] + 1, cell[1] + (arrived != NEVER)
    for _, at, size, server in full:
        rows[int(at - record.start)][server][2] += 8 * size
    for second, row in enumerate(rows[:-3]):
        print(f'{second:3} s',
              *(f'{got / max(1, sent):5.0%} {bits / share:4.0%} |' for sent, got, bits in row),
              *(f'{fault.action} {" ".join(fault.nodes)}' for fault in record.faults
                if int(fault.begun - record.start) == second))

    lanes = {lane for flow in record.flows for lane in judge.lanes_of(flow) if not judge.is_minimum(lane)}
    heal = next((fault.done + 2 for fault in record.faults if fault.action == 'heal'), NEVER)
    for lane in sorted(lanes):
        if len(caps := set(judge.caps(lane, -NEVER, NEVER))) == 1 and (cap := caps.pop()) != UNLIMITED:
            seconds = list(windows(judge.load_of(lane).counted))
            print(*lane, 'blocked' * (cap == BLOCKED), 'fullest second before and after the heal:',
                  *(f'{max((bits for at, bits in seconds if (at > heal) == later), default=0) / cap:.1%}'
                    for later in (False, True)))


routers.enter_own_namespaces()
routers.enter_own_namespaces = lambda: None
scene = sys.argv.pop(1)
sys.argv.append('--attached')
routers.RoutedRegion = {'wire': Wires, 'library': Libraries, 'networks': Networks}.get(scene, Dark)
if scene == 'networks':
    apply = play.Injector.apply
    play.Injector.apply = lambda self, action, *rest: (
        self.region.lose(*rest) if action == 'lose' else apply(self, action, *rest))
    play.script = lambda _: [[('lose', '10.0'), 8.0, ('kill_daemon', 's0'), 7.0, ('kill', 's1 s2'), 1.0,
                              *faults.START, 14.0, ('lose', ''), 4.0], [('lose', '10.1'), 6.0, ('lose', '')]]
if scene in POLICIES:
    play.script = lambda _: [
        [('partition', 'allocators'), 12.0, ('kill', 's0 s1 s2'), 0.5, *faults.START, 17.5,
         *faults.HEAL, 2.0],
        [('kill', 's3 s4'), 8.0, *faults.START, 2.0]]
try:
    runpy.run_path(str(Path(__file__).with_name('__main__.py')), run_name='__main__')
finally:
    if scene in (*POLICIES, 'networks') and (Path(sys.argv[1]) / 'record.json').exists():
        print_each_second(Path(sys.argv[1]))
