"""Numbered UDP packets both ways between two sockets, so that NAT and flowtables see one connection."""
import contextlib
import socket
import struct
import threading
import time

from flows import LENGTH, SO_RCVBUFFORCE, SO_TIMESTAMPNS, socket_on

SO_SNDBUFFORCE = 32
IP_MTU_DISCOVER = 10


class Direction:
    """Has `times` and `numbers` as a Flow does, once collect() has read them from the kernel."""

    def __init__(self, sender: socket.socket, receiver: socket.socket, target: tuple | None) -> None:
        self.sender, self.receiver, self.target = sender, receiver, target
        self.headers = 48 if sender.family == socket.AF_INET6 else 28
        self.sent, self.times, self.numbers = 0, [], []
        self.large = 0  # How many datagrams have arrived that were longer than LENGTH.
        self.source = None  # Of the last arrival.

    def send(self, length: int = LENGTH) -> None:
        if self.target:
            with contextlib.suppress(OSError):  # A sender on the machine itself is told of drops.
                self.sender.sendto(struct.pack("q", self.sent).ljust(length - self.headers), self.target)
            self.sent += 1

    def collect(self) -> None:
        with contextlib.suppress(BlockingIOError):
            while True:
                payload, notes, _, self.source = self.receiver.recvmsg(LENGTH, 64, socket.MSG_DONTWAIT)
                if len(payload) == LENGTH:
                    self.large += 1
                    continue
                seconds, nanoseconds = struct.unpack("qq", notes[0][2])
                self.times.append(seconds + nanoseconds / 1e9)
                self.numbers.append(struct.unpack_from("q", payload)[0])


class Conversation:
    """Each end is a host and an address. The far end answers to wherever the near one's packets came from."""

    def __init__(self, near: tuple, far: tuple, aim: str = "") -> None:
        """`aim` is the address to which the near end sends, if NAT translates that to the far one's."""
        self.sockets = [socket_on(*end, socket.SOCK_DGRAM) for end in (near, far)]
        for one in self.sockets:
            for option, value in (SO_RCVBUFFORCE, 1 << 28), (SO_SNDBUFFORCE, 1 << 26), (SO_TIMESTAMPNS, 1):
                one.setsockopt(socket.SOL_SOCKET, option, value)
            one.setsockopt(socket.SOL_IP, IP_MTU_DISCOVER, 0)
        self.up = Direction(*self.sockets, (aim or far[1], self.sockets[1].getsockname()[1]))
        self.down = Direction(*self.sockets[::-1], None)
        self.directions = self.up, self.down

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for one in self.sockets:
            one.close()

    def arrivals(self) -> tuple[int, int]:
        """How many packets have come up and down so far."""
        for direction in self.directions:
            direction.collect()
        self.down.target = self.up.source
        return len(self.up.times), len(self.down.times)

    def is_answered(self) -> bool:
        """Sends a packet each way, and tells whether both arrive at once."""
        before = self.arrivals()
        for direction in self.directions:
            direction.send()
            time.sleep(0.02)
            after = self.arrivals()
        return all(now > then for now, then in zip(after, before))

    @contextlib.contextmanager
    def offering(self, bits_per_second: float):
        """That much in each direction."""
        done = threading.Event()

        def keep_sending():
            due = time.monotonic()
            while not done.is_set():
                due = max(due, time.monotonic() - 0.03) + 8 * LENGTH / bits_per_second
                time.sleep(max(0.0, due - time.monotonic()))
                for direction in self.directions:
                    direction.send()
        sender = threading.Thread(target=keep_sending)
        sender.start()
        try:
            yield
        finally:
            done.set()
            sender.join()
