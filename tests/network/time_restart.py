"""How long a restart of an attached server stops capped traffic. It takes root.

Usage: time_restart.py TIDEGATE_PROGRAM [GROUPS of 50 members] [ROUNDS]
"""
import pathlib
import signal
import sys
import tempfile
import time

from attached_router import MEMBERS, AttachedRouter, skip_without_bpf
from flows import CAP, Flow
from network import enter_own_namespaces, eventually, run
from test_attach_handover import longest_gap


def time_restarts(router, rounds):
    def end_and_start(end):
        end()
        router.nodes["s0"].wait()
        router.start_server()

    def restart_as_systemd_does():
        taps = "tg-s0-" if "tg-s0-" in run("ip link", "router") else "tg-s0_"
        end_and_start(lambda: router.nodes["s0"].send_signal(signal.SIGUSR2))
        eventually(lambda: taps not in run("ip link", "router") and router.is_leased())

    ways = {"a new process takes over": router.replace_server,
            "restart by systemd's signals": restart_as_systemd_does,
            "stop, then start": lambda: end_and_start(router.nodes["s0"].terminate),
            "crash, then start": lambda: end_and_start(router.nodes["s0"].kill)}
    for way, restart in ways.items():
        gaps = []
        for _ in range(rounds):
            with Flow(MEMBERS[0], 2 * CAP) as full, Flow(MEMBERS[1], CAP) as roomy:
                time.sleep(1)
                began = time.time()
                restart()
                time.sleep(0.5)
            gaps.append(f"{1000 * longest_gap(full, began):.0f}/{1000 * longest_gap(roomy, began):.0f}")
        print(f"{way}: ms without a packet, for a full cap/a cap with room:", *gaps, flush=True)


def main(program, groups="30000", rounds="5"):
    with tempfile.TemporaryDirectory() as folder:
        router = AttachedRouter(program, pathlib.Path(folder), {"NOTIFY_SOCKET": "@nobody"})
        try:
            router.start_server()
            router.import_crowd(int(groups))
            router.tidegate(f"group set full --cap 20Mbps --members {MEMBERS[0]} --wait")
            router.tidegate(f"group set roomy --cap 10Gbps --members {MEMBERS[1]} --wait")
            time_restarts(router, int(rounds))
        finally:
            router.close()


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    main(*sys.argv[1:])
