"""The floor under commit time: how long until one machine has heard from all the servers.

Each host sends a few bytes to the watch host every 50 ms, on a connection of its own, with the time
at which they were due. Clocks need not agree: a message's *delay* is how much later it came than the
quickest of its sender's recent ones. A round's floor is its longest delay. That leaves out the
network's least one-way time, and all that a commit does besides: the copy, the sync, the write to etcd
and the way back. So it errs low.

The message also says how busy its machine is, which saves gathering a file from every server.
And the last message before a silence shows when a fault reached each of them.
"""

import collections
import contextlib
import fcntl
import json
import resource
import select
import socket
import struct
import time
from pathlib import Path

PORT = 6378
PERIOD_S = 0.05
# The sender's place, when the message was due, the share of its cores in use, its packets out
# each second, and its free memory in MiB.
MESSAGE = struct.Struct("<Idfff")
# Clocks drift, so the quickest message is forgotten after one or two of these.
BASELINE_S = 30
# A round is written out once it is this old. A message that is later still is not counted.
PATIENCE_S = 5
SILENT_AFTER_S = 3


def interface_of(address):
    """The name of the network interface that has this address."""
    get_address, wanted = 0x8915, socket.inet_aton(socket.gethostbyname(address))
    for _, name in socket.if_nameindex():
        with contextlib.suppress(OSError), socket.socket() as any_socket:
            if fcntl.ioctl(any_socket, get_address, struct.pack("40s", name.encode()))[20:24] == wanted:
                return name
    return "lo"


def counters(interface):
    ticks = [int(word) for word in Path("/proc/stat").read_text().split("\n", 1)[0].split()[1:9]]
    packets_out = Path("/proc/net/dev").read_text().partition(f"{interface}:")[2].split()[9]
    return time.monotonic(), sum(ticks), ticks[3] + ticks[4], int(packets_out)


def usage(interface):
    """Yields how busy the machine has been in about the last second."""
    before, latest = counters(interface), (0, 0, 0)
    while True:
        if time.monotonic() - before[0] >= 1:
            now = counters(interface)
            seconds, ticks, idle, packets = (new - old for new, old in zip(now, before))
            free_kib = int(Path("/proc/meminfo").read_text().partition("MemAvailable:")[2].split()[0])
            before, latest = now, (1 - idle / max(ticks, 1), packets / seconds, free_kib / 1024)
        yield latest


def send(host, _):
    """(started by `start`) sends the probe's messages"""
    readings = usage(interface_of(host.address))
    while True:
        try:
            with socket.create_connection((host.all("watch")[0].address, PORT), 5, (host.address, 0)) as link:
                link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                resend_early(link)
                due = time.monotonic()
                while True:
                    link.sendall(MESSAGE.pack(host.place, due, *next(readings)))
                    due += PERIOD_S
                    time.sleep(max(0, due - time.monotonic()))
        except OSError:
            time.sleep(1)


def resend_early(link):
    """As Tidemark's own sockets do, on Linux 6.15 or later."""
    tcp_rto_min_us = 45
    with contextlib.suppress(OSError):
        link.setsockopt(socket.IPPROTO_TCP, tcp_rto_min_us, 20_000)


class Rounds:
    def __init__(self, host):
        self.lines = host.lines
        self.quickest, self.quickest_before, self.forget_at = {}, {}, 0
        self.worst = {}
        self.usage = {}
        self.heard_at = {}
        self.second = 0

    def hear(self, now, place, due, *reading):
        self.usage[place] = reading
        if self.lines[place].role != "server":
            return
        offset, self.heard_at[place] = now - due, now
        self.quickest[place] = min(offset, self.quickest.get(place, offset))
        delay = offset - min(self.quickest[place], self.quickest_before.get(place, offset))
        if delay < PATIENCE_S:
            number = int((now - delay) / PERIOD_S)
            self.worst[number] = max(self.worst.get(number, (0, 0)), (delay, place))

    def write_due(self, now):
        """Prints a line of JSON each second."""
        if int(now) == self.second:
            return
        self.second = int(now)
        if now >= self.forget_at:
            self.quickest, self.quickest_before, self.forget_at = {}, self.quickest, now + BASELINE_S
        ended = sorted(number for number in self.worst if (number + 1) * PERIOD_S < now - PATIENCE_S)
        rounds = [(number * PERIOD_S, *self.worst.pop(number)) for number in ended]
        by_role = collections.defaultdict(list)
        for place, reading in self.usage.items():
            by_role[self.lines[place].role].append(reading)
        servers = [place for place in self.usage if self.lines[place].role == "server"]
        busiest = sorted(servers, key=self.usage.get, reverse=True)[:8]
        self.usage.clear()
        line = {"at": now, "rounds": [(round(at, 2), round(delay * 1000, 1), place) for at, delay, place in rounds]}
        for role, readings in by_role.items():
            busy, packets, free = (sorted(column) for column in zip(*readings))
            middle = len(busy) // 2
            line[role] = {"busy": busy[middle], "busiest": busy[-1], "packets": packets[middle], "least_free_mib": free[0]}
        line["busiest"] = busiest
        silent = [place for place, at in self.heard_at.items() if now - at > SILENT_AFTER_S]
        line["silent_since"] = [round(self.heard_at.pop(place), 2) for place in silent]
        print(json.dumps(line))


def listen(host, _):
    """(started by `start`) hears the probe's messages, and logs each round's floor"""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    listener = socket.create_server((host.address, PORT), backlog=4096)
    poller, links, rounds = select.epoll(), {}, Rounds(host)
    poller.register(listener, select.EPOLLIN)
    while True:
        ready = poller.poll(1)
        now = time.time()
        for descriptor, _ in ready:
            if descriptor == listener.fileno():
                link, _ = listener.accept()
                links[link.fileno()] = link, bytearray()
                poller.register(link, select.EPOLLIN)
                continue
            link, unread = links[descriptor]
            try:
                received = link.recv(1 << 16)
            except OSError:
                received = b""
            if not received:
                links.pop(descriptor)[0].close()
            unread += received
            while len(unread) >= MESSAGE.size:
                rounds.hear(now, *MESSAGE.unpack_from(unread))
                del unread[: MESSAGE.size]
        rounds.write_due(now)
