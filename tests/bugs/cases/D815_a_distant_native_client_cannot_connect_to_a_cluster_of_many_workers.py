"""A native client that is 360 ms away cannot connect to a healthy cluster of 30 workers with TLS.

Promise: a native client connects with the address of a gateway (clients/README.md, P229, P239), and the manual sets no bound on its
distance. The Python library works over the same link.

Trigger: no fault. The round trip is 360 ms, as from Europe to Australia on a poor day. Setting up a link and getting the view take
several of those, and connecting gives up after 10 s.

Control: the round trip is 10 ms.
"""

import fcntl
import os
import select
import struct
import subprocess
import sys
import time
from collections import deque
from pathlib import Path

from rig.case import CONTROL, TMP, finish_timed, in_background, need, say, until
from rig.client import PORT
from rig.processes import sh, spawn
from rig.programs import cpp
from rig.tls import TlsFleet, make_authority, make_certificate

ROUND_TRIP_S, WORKERS = 0.01 if CONTROL else 0.36, 10
PASSWORD = "0123456789abcdef0123456789abcdef"
TUNSETIFF, TUN_WITH_NO_HEADER = 0x400454CA, 0x1001
SOURCE = r"""
#include <iostream>
#include "tidemark.hpp"

int main(int, char **args) try {
    tidemark_options options{};
    options.tls_ca_file = args[2];
    options.password = args[3];
    auto session = tidemark::Client(args[1], options).session();
    session.execute("INCR", "visits");
    session.wait_committed();
    std::cout << "committed";
} catch (const tidemark::Error &error) {
    std::cout << error.what();
}
"""
PYTHON = "import sys, tidemark; session = tidemark.Client(sys.argv[1]).session(); session.incr('visits'); print(session.wait_committed())"


def tun(name: str) -> int:
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", name.encode(), TUN_WITH_NO_HEADER))
    return device


def carry(source: int, target: int) -> None:
    held: deque[tuple[float, bytes]] = deque()
    while True:
        if select.select([source], [], [], max(0, held[0][0] - time.time()) if held else None)[0]:
            held.append((time.time() + ROUND_TRIP_S / 2, os.read(source, 70000)))
        while held and held[0][0] <= time.time():
            os.write(target, held.popleft()[1])


def from_afar(*command: str) -> str:
    return subprocess.run(["nsenter", f"--net={far_net}", *command], stdout=subprocess.PIPE, text=True, check=True, timeout=90).stdout


program, far = cpp(SOURCE), spawn(["unshare", "--net", "sleep", "infinity"])
far_net = f"/proc/{far.pid}/ns/net"
need(until(lambda: os.readlink(far_net) != os.readlink("/proc/self/ns/net"), 5), "no second network")
near_end, far_end = tun("near"), tun("far")
sh(f"ip link set far netns {far.pid} && ip addr add 10.2.0.1/24 dev near && ip link set near up")
from_afar("sh", "-c", "ip addr add 10.2.0.2/24 dev far && ip link set far up && ip route add default dev far")
in_background(lambda: carry(near_end, far_end))
in_background(lambda: carry(far_end, near_end))

make_authority(TlsFleet.pki)
make_certificate(TlsFleet.pki)
for name, secret in [("password", PASSWORD), ("secret", PASSWORD[::-1])]:
    Path(TMP, name).write_text(secret)
fleet = TlsFleet("fleet", 3, shards=30, workers=WORKERS, copies=2, password_file=f"{TMP}/password", peer_secret_file=f"{TMP}/secret")
for node, own in fleet.nodes.items():
    own["address"] = f"10.1.0.{10 + node}"
    sh(f"ip addr add {own['address']}/32 dev lo")
need(fleet.start().healthy(60), "the cluster did not start")

gateway, authority = f"10.1.0.10:{PORT}", f"{TlsFleet.pki}/ca.pem"
url = f"rediss://:{PASSWORD}@{gateway}?ssl_ca_certs={authority}&ssl_check_hostname=false"
need(from_afar(sys.executable, "-c", PYTHON, url).strip() == "True", "the Python library did not commit over this link")
say("the Python library has committed a write")
said = from_afar(program, gateway, authority, PASSWORD)
finish_timed(said != "committed", f"with {3 * WORKERS} workers, the native client said: {said}")
