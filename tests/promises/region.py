"""The region that a run is played on: one that runs already, or one on this host's loopback."""

import argparse
import json
import shutil
import socket
import subprocess
import sys
from pathlib import Path

import machine
import traffic
from record import Flow

ALLOCATORS = ['a0', 'a1', 'a2']


def address(text: str) -> traffic.Address:
    name, port = text.rsplit(':', 1)
    return socket.gethostbyname(name), int(port)


class Region:
    """`description` is in the form of a cluster.json."""
    # Where its nodes' files are, if the checker has started them, and so can make them fail.
    folder: Path | None = None
    clocks: machine.Clocks | None = None
    attached: frozenset[str] = frozenset()

    def __init__(self, description: dict, sinks: list[socket.socket]) -> None:
        self.description, self.sinks = description, sinks

    def sender(self, server: int, flow: Flow) -> traffic.Sender:
        out, head = socket.socket(type=socket.SOCK_DGRAM), traffic.datagram(flow)
        port = address(self.description['servers'][server]['data'])
        return lambda tag: out.sendto(head + tag, port)

    def fit(self, flow: Flow) -> None:
        """Changes the flow to what the servers can carry."""

    def close(self) -> None:
        pass


class OwnRegion(Region):
    """One that the checker starts."""
    folder: Path
    lacks: tuple[str, ...] = ()  # the faults that it cannot apply

    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__({}, [])
        self.folder, self.program = options.out.resolve() / 'cluster', options.out.resolve() / 'tidegate'
        self.releases = {'old': Path(options.upgrade_from or options.program), 'new': Path(options.program)}
        self.servers = [f's{i}' for i in range(options.servers)]
        self.install('old')

    def program_of(self, release: str) -> Path:
        return self.releases[release]

    def install(self, release: str) -> None:
        """Replaces the program that nodes start from, as a package does. Running nodes keep theirs."""
        staged = self.program.with_name('staged')
        shutil.copy(self.program_of(release), staged)
        staged.replace(self.program)

    def fault(self, action: str, nodes: list[str], value: str) -> None:
        """Returns once it is in force, or raises OSError."""
        raise NotImplementedError

    def close(self) -> None:
        self.program.unlink()


class LoopbackRegion(OwnRegion):
    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__(options)
        self.sinks = [traffic.open_sink(('127.0.0.1', 0))]
        self.clocks = machine.Clocks(options.out / 'clocks', ALLOCATORS + self.servers)
        size = ['--servers', str(options.servers), '--allocators', str(len(ALLOCATORS))]
        zones = ['--zones', '3', '--tolerated-dead', 'zone'] * options.zones
        next_hop = '%s:%d' % self.sinks[0].getsockname()
        subprocess.run([*self.command('up'), *size, *zones, '--next-hop', next_hop],
                       check=True, stdout=sys.stderr, env=self.clocks.environment)
        self.description = json.loads((self.folder / 'cluster.json').read_text())

    def program_of(self, release: str) -> Path:
        """Only the nodes of the checking program take the faults of `tidegate cluster`."""
        program = self.releases[release]
        return program.with_name('tidegate-check') if program.name == 'tidegate' else program

    def command(self, verb: str) -> list[str]:
        return [str(self.program), 'cluster', verb, '--dir', str(self.folder)]

    def fault(self, action: str, nodes: list[str], value: str) -> None:
        words = [word for word in (action, ' '.join(nodes), value) if word]
        result = subprocess.run(self.command('fault') + words, capture_output=True, text=True)
        if result.returncode:
            raise OSError(result.stderr.strip())

    def close(self) -> None:
        subprocess.run(self.command('down'), stdout=sys.stderr)
        super().close()
