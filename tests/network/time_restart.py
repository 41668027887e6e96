"""How long a restart of an attached server stops capped traffic. It takes root.

Usage: time_restart.py TIDEGATE_PROGRAM [GROUPS of 50 members] [ROUNDS] [how many of the WAYS]
"""
import os
import pathlib
import signal
import sys
import tempfile
import time

from attached_router import MEMBERS, AttachedRouter, kill_with_children, processes_at, skip_without_bpf
from flows import CAP, Flow
from network import enter_own_namespaces, eventually
from test_attach_handover import longest_gap


def time_restarts(router, rounds, most_ways):
    def end_and_start(end):
        end()
        router.nodes["s0"].wait()
        router.start_server()

    def strike(number):
        os.kill(router.await_standby()[0], number)

    def restart_as_systemd_does():
        old = router.await_standby()[0]
        end_and_start(lambda: router.nodes["s0"].send_signal(signal.SIGUSR2))
        eventually(lambda: processes_at("10.0.0.2:7480")[0] not in (0, old))

    ways = {"the server is killed": lambda: strike(signal.SIGKILL),
            "it is stopped by a signal": lambda: strike(signal.SIGSTOP),
            "a new process takes over": router.replace_server,
            "restart by systemd's signals": restart_as_systemd_does,
            "stop, then start": lambda: end_and_start(router.nodes["s0"].terminate),
            "all crash, then start": lambda: end_and_start(lambda: kill_with_children(router.nodes["s0"]))}
    for way, restart in list(ways.items())[:most_ways]:
        gaps = []
        for _ in range(rounds):
            router.await_standby()
            with Flow(MEMBERS[0], 2 * CAP) as full, Flow(MEMBERS[1], CAP) as roomy:
                time.sleep(1)
                began = time.time()
                restart()
                time.sleep(0.5)
            gaps.append(f"{1000 * longest_gap(full, began):.0f}/{1000 * longest_gap(roomy, began):.0f}")
        print(f"{way}: ms without a packet, for a full cap/a cap with room:", *gaps, flush=True)


def main(program, groups="30000", rounds="5", ways="6"):
    with tempfile.TemporaryDirectory() as folder:
        router = AttachedRouter(program, pathlib.Path(folder), {"NOTIFY_SOCKET": "@nobody"})
        try:
            router.start_server()
            router.import_crowd(int(groups))
            router.tidegate(f"group set full --cap 20Mbps --members {MEMBERS[0]} --wait")
            router.tidegate(f"group set roomy --cap 10Gbps --members {MEMBERS[1]} --wait")
            time_restarts(router, int(rounds), int(ways))
        finally:
            router.close()


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    AttachedRouter.has_standby = True
    main(*sys.argv[1:])
