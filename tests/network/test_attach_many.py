"""A hypervisor with very many guests. Making and deleting their TAPs holds Linux's lock on all devices.

Usage: test_attach_many.py TIDEGATE_PROGRAM [TEST]
"""
import os
import resource
import subprocess
import sys
import time
import unittest

from attached_router import MEMBERS, skip_without_bpf
from flows import CAP
from network import enter_own_namespaces, eventually, run
from router_test import RouterTest
from test_attach_ports import GuestFlow, Hypervisor

TAPS = int(os.environ.get("TIDEGATE_TAPS", 1000))


class ManyGuests(Hypervisor):
    def test(self):
        self.lay_host(["tap*"])
        batch = self.router.folder / "taps"
        batch.write_text("".join(f"tuntap add tap{i} mode tap\nlink set tap{i} master br0 up\n" for i in range(TAPS)))
        run(["ip", "-batch", batch], "router")
        run(self.router.node_command("barrier"))
        t = time.monotonic()
        self.router.nodes["s0"] = subprocess.Popen(self.router.node_command("server"))
        eventually(self.router.is_leased)
        print("START", time.monotonic() - t)
        self.router.tidegate("group set acme --cap 20Mbps --members 100.64.0.2/31 --wait")
        for i in range(3):
            with GuestFlow(f"tapx{i}", MEMBERS[0], CAP/4) as flow:
                t = time.time()
                eventually(lambda: flow.times)
            print("OPEN", flow.times[0] - t)
        print(run(f"top -H -b -n 2 -d 3 -p {self.router.nodes['s0'].pid}").split("top -")[-1])
        t = time.monotonic()
        self.router.replace_server()
        print("RELOAD", time.monotonic() - t)
        self.expect_capped(GuestFlow("tapy", MEMBERS[0], 2*CAP))
        t = time.monotonic()
        self.stop()
        print("STOP", time.monotonic() - t)


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
    RouterTest.program = sys.argv.pop(1)
    unittest.main(defaultTest="ManyGuests.test")
