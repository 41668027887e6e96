"""The role and the module, against real processes. Each host is a folder. It takes the program's path."""

import contextlib
import getpass
import json
import os
import re
import signal
import socket
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path

HERE = Path(__file__).resolve().parent
PROGRAM = Path(sys.argv.pop(1)).resolve()
HOSTS = {'one': ['a0', 'a1'], 'two': ['s0'], 'three': ['a2']}
SECRETS = {'cluster.key', 'tokens', 's0.key'}
PLAN = {'ingress_cap': '100 Mbps', 'egress_cap': 50_000_000, 'members': ['100.64.0.0/24'], 'quota': '2TB',
        'over_quota': 'blocked', 'ceilings': [{'member': '100.64.0.9', 'ingress_cap': '20Mbps'}],
        'minimums': [{'member': '100.64.0.7', 'egress_rate': '1Mbps'}], 'shadow': False}


def free_addresses(count: int) -> list[str]:
    """On an address of this process's own, where no other test takes ports."""
    host = f'127.77.{os.getpid() >> 8 & 255}.{os.getpid() & 255}'
    with contextlib.ExitStack() as held:
        sockets = [held.enter_context(socket.create_server((host, 0))) for _ in range(count)]
        return [f'{host}:{one.getsockname()[1]}' for one in sockets]


class Ansible(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.addCleanup(self.stop_nodes)
        addresses = iter(free_addresses(10))
        region = {'min_cap': '10Mbps', 'next_hop': next(addresses), 'data_dir': 'data',
                  'allocators': [{'id': name, 'control': next(addresses), 'admin': next(addresses)}
                                 for name in ('a0', 'a1', 'a2')],
                  'servers': [{'id': 's0'} | dict(zip(('control', 'data', 'health'), addresses))]}
        self.endpoints = [f'http://{allocator["admin"]}' for allocator in region['allocators']]
        for host in HOSTS:
            (self.folder / host).mkdir()
        (self.folder / 'hosts.json').write_text(json.dumps({'all': {
            'hosts': {host: {'tidegate_nodes': nodes} for host, nodes in HOSTS.items()},
            'vars': {'ansible_connection': 'local', 'ansible_python_interpreter': '/usr/bin/python3',
                     'tidegate_region': region, 'tidegate_user': getpass.getuser(),
                     'tidegate_folder': f'{self.folder}/{{{{ inventory_hostname }}}}'}}}))

    def stop_nodes(self) -> None:
        for file in self.folder.glob('*/*.pid'):
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(file.read_text()), signal.SIGKILL)
        time.sleep(0.5)  # Or they might write while their folder is removed.

    def play(self, play: dict, *options: str) -> tuple[int, str]:
        """How many tasks changed something, or -1 after a failure, and the output."""
        (self.folder / 'play.json').write_text(json.dumps([{
            'gather_facts': False, 'environment': {'HOST_FOLDER': '{{ tidegate_folder }}'}, **play}]))
        source = HERE.parents[1] / 'ansible'
        settings = {'PATH': f'{HERE}:{PROGRAM.parent}:{os.environ["PATH"]}', 'LC_ALL': 'C.UTF-8',
                    'ANSIBLE_HOME': self.folder / 'home', 'ANSIBLE_REMOTE_TMP': self.folder / 'remote',
                    'ANSIBLE_ROLES_PATH': source / 'roles', 'ANSIBLE_LIBRARY': source / 'library',
                    'ANSIBLE_PIPELINING': 'true'}
        run = subprocess.run(['ansible-playbook', '-i', 'hosts.json', 'play.json', *options], text=True,
                             cwd=self.folder, env=settings, stdin=subprocess.DEVNULL, capture_output=True)
        changes = sum(map(int, re.findall(r' changed=(\d+)', run.stdout)))
        return -1 if run.returncode else changes, run.stdout + run.stderr

    def expect(self, changes: int, outcome: tuple[int, str], words: str = '') -> None:
        self.assertEqual(outcome[0], changes, outcome[1])
        self.assertIn(words, outcome[1])

    def test_the_role_installs_a_region_and_the_module_keeps_a_group_in_it(self) -> None:
        role = {'hosts': 'all', 'roles': ['tidegate']}
        self.expect(-1, self.play(role, '--check'), 'tidegate_create_region=true')
        self.expect(7, self.play(role, '--check', '-e', 'tidegate_create_region=true'))
        self.assertEqual(list(self.folder.glob('one/*')), [])
        self.expect(9, self.play(role, '-e', 'tidegate_create_region=true'))
        self.expect(0, self.play(role))
        self.assertEqual({file.name for file in (self.folder / 'two').glob('*')} & SECRETS, {'s0.key'})
        token = (self.folder / 'one/tokens').read_text().split()[-1]
        access = {'endpoints': self.endpoints, 'token': token, 'name': 'acme'}

        def task(check: bool, changes: bool, **arguments: object) -> dict:
            return {'tidegate_group': access | arguments, 'check_mode': check, 'register': 'outcome',
                    'failed_when': f'outcome.failed | default(false) or outcome.changed != {changes}'}

        dearer = PLAN | {'ingress_cap': '1Gbps'}
        tasks = [task(check, changes, **arguments) for changes, arguments in (
            (True, {'plan': PLAN}), (False, {'plan': PLAN}), (True, {'plan': dearer}),
            (True, {'state': 'absent'}), (False, {'state': 'absent'})) for check in (True, False)]
        self.expect(6, self.play({'hosts': 'one', 'tasks': tasks}, '--diff'), 'ingress_cap 100Mbps -> 1Gbps')
        wrong = task(True, True, plan=PLAN | {'egress_cap': '1Mbps'})
        self.expect(-1, self.play({'hosts': 'one', 'tasks': [wrong]}), "below the region's minimum")

        status = [PROGRAM, 'status', '--endpoint', self.endpoints[0], '--token-file',
                  self.folder / 'one/tokens']
        give_up = time.monotonic() + 30
        while (answer := subprocess.run(status, capture_output=True, text=True)).returncode:
            self.assertLess(time.monotonic(), give_up, answer.stdout + answer.stderr)
            time.sleep(0.2)


if __name__ == '__main__':
    unittest.main()
