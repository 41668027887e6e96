"""What the tests of an attached router share."""
import contextlib
import ctypes
import itertools
import json
import os
import pathlib
import signal
import tempfile
import time
import unittest

from attached_router import GATEWAYS, MEMBERS, AttachedRouter
from flows import CAP, LENGTH, STRICT, Flow, answers, course_of, fullest_second
from host import floor
from network import eventually

PTRACE_DETACH, PTRACE_SYSCALL, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 24, 0x4206, 0x4207
WAIT_ALL = 0x40000000


class RouterTest(unittest.TestCase):
    program = None  # The path of tidegate.

    def lay(self, cap="20Mbps", environment=None):
        scratch = tempfile.TemporaryDirectory()
        self.addCleanup(scratch.cleanup)
        self.router = AttachedRouter(self.program, pathlib.Path(scratch.name), environment)
        self.addCleanup(self.router.close)
        if cap:
            self.start(cap)

    def lay_uplink(self, cap="20Mbps"):
        """The port is wan0."""
        self.lay(cap=None)
        self.router.write_region([], uplinks=["wan0"])
        if cap:
            self.start(cap)

    def start(self, cap="20Mbps"):
        self.router.start_server()
        self.router.tidegate(f"group set acme --cap {cap} --members 100.64.0.2/31 2001:db8:1::/64 --wait")

    def stop(self):
        self.router.nodes["s0"].terminate()
        self.router.nodes["s0"].wait(30)

    def billed(self, direction, group="acme"):
        return json.loads(self.router.tidegate(f"usage {group} --from 1h --json"))[direction]["bytes"]

    def gap_seconds(self):
        intervals = json.loads(self.router.tidegate("usage acme --from 1h --json"))["intervals"]
        return sum(gap["seconds"] for interval in intervals for gap in interval["gaps"])

    @contextlib.contextmanager
    def server_paused(self):
        self.router.nodes["s0"].send_signal(signal.SIGSTOP)
        yield
        self.router.nodes["s0"].send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def thread_paused(self, wanted, in_call=lambda _: True, process=None):
        """`in_call` chooses the place, by the words of a system call: its number and its arguments."""
        names = pathlib.Path(f"/proc/{process or self.router.nodes['s0'].pid}/task").glob("*/comm")
        thread = next(int(name.parent.name) for name in names if name.read_text() == wanted + "\n")
        libc = ctypes.CDLL(None)
        for request in PTRACE_SEIZE, PTRACE_INTERRUPT:
            if libc.ptrace(request, thread, None, None) != 0:
                self.skipTest("it takes ptrace")
        os.waitpid(thread, WAIT_ALL)
        try:
            while not in_call(pathlib.Path(f"/proc/{thread}/syscall").read_text().split()):
                self.assertEqual(libc.ptrace(PTRACE_SYSCALL, thread, None, None), 0)
                os.waitpid(thread, WAIT_ALL)
            yield
        finally:
            libc.ptrace(PTRACE_DETACH, thread, None, None)

    def pause_server(self, seconds):
        with self.server_paused():
            time.sleep(seconds)

    def kernel_decides(self, flow):
        handed_over, arrived = self.router.handed_over(), len(flow.times)
        time.sleep(0.2)
        return self.router.handed_over() - handed_over < (len(flow.times) - arrived) / 2

    def expect_bill(self, direction, *flows, group="acme"):
        arrived = LENGTH * sum(len(flow.times) for flow in flows)
        eventually(lambda: self.billed(direction, group) >= arrived, 20)
        self.assertEqual(self.billed(direction, group), arrived)

    def expect_full_cap(self, *flows, cap=CAP, since=0.0):
        self.assertLessEqual(fullest_second(*flows, since=since), STRICT * cap, course_of(*flows))
        with floor(self):
            self.assertGreater(fullest_second(*flows, since=since), 0.8 * cap)
        for flow in flows:
            self.expect_order(flow)

    def expect_order(self, flow, first=0):
        """A veth can reorder by itself, with a queue for each processor. Its times are taken before that."""
        numbers = flow.numbers[first:]
        arrivals = list(zip(numbers, flow.times[first:]))
        highest = itertools.accumulate(numbers, max)
        behind = (place for place, most in enumerate(highest) if numbers[place] < most)
        overtaken = ((one, arrivals[place]) for place in behind for one in arrivals[:place]
                     if one[0] > arrivals[place][0] and one[1] <= arrivals[place][1])
        self.assertEqual(list(itertools.islice(overtaken, 10)), [], "packets have been overtaken")

    def expect_only_the_routers_own_traffic(self):
        for member, gateway in zip(MEMBERS, GATEWAYS):
            eventually(lambda: answers("customer", gateway))
            with Flow(member, CAP) as out, Flow(member, CAP, inwards=True) as back:
                time.sleep(0.1)
            self.assertEqual(len(out.times + back.times), 0)

    def expect_known_excess(self, fullest, most):
        """For a known issue that passes the cap. It must stay within `most` times the cap."""
        self.assertLessEqual(fullest, most * CAP)
        if fullest > STRICT * CAP:
            print(f"Known issue shows in {self.id()}: a second held {fullest / CAP:.0%}")
