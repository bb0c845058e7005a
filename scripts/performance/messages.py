"""How long a message takes to reach its subscriber, and a pushed element its blocked client."""

import socket
import time

import rig

FAST = 4
# Those of nodes 0 and 1.
HOSTS = "127.0.0.10", "127.0.0.11"


def connect(host):
    link = socket.create_connection((host, rig.PORT + FAST), rig.PATIENCE_S)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return link, link.makefile("rb")


def read_array(replies):
    return [replies.readline() for _ in range(2 * int(replies.readline()[1:]))][-1].strip()


def delivery(count=1000, *flags):
    """[COUNT FLAG…]  from PUBLISH or RPUSH at one gateway to a waiting client of another, on an idle cluster"""
    with rig.tidemark("--nodes", "3", *flags):
        (sender, acks), (subscriber, messages), (popper, pops) = map(connect, [HOSTS[0], HOSTS[1], HOSTS[1]])
        subscriber.sendall(rig.encode("SUBSCRIBE", "news"))
        for _ in range(6):
            messages.readline()
        for command, replies in ("PUBLISH", messages), ("RPUSH", pops):
            times = []
            for number in range(count):
                if command == "RPUSH":
                    popper.sendall(rig.encode("BLPOP", "news", 0))
                time.sleep(0.005)
                began = time.perf_counter()
                sender.sendall(rig.encode(command, "news", number))
                if (got := read_array(replies)) != b"%d" % number:
                    raise RuntimeError(f"{command} {number} came as {got}")
                times.append(1000 * (time.perf_counter() - began))
                acks.readline()
            times.sort()
            p50, p99 = (times[int(share * count)] for share in (0.5, 0.99))
            print(f"{command} to delivery: p50 {p50:.2f}, p99 {p99:.2f}, worst {times[-1]:.2f} ms")
