"""`import` sends the source's password over the network in the clear, though it was given a Unix socket and the source has only TLS.

Promise: "With TLS no packet holds a value or a secret" (P66). The operator named no plain address, and the source has none.

Trigger: a replica and its master have no plain port. The replica is named by its Unix socket. A relay before the master's TLS port records
what crosses that link. In the control the replica is named by its TLS port.
"""

import os
import socket

from rig.case import CONTROL, TMP, finish, in_background, need, until
from rig.cluster import start_fleet
from rig.servers import redis_server
from rig.tls import make_authority, make_certificate
from rig.users import write_secret

PASSWORD = "the-sources-password"
listener, seen = socket.create_server(("127.0.0.1", 7200)), []


def pass_on(source: socket.socket, target: socket.socket) -> None:
    try:
        while data := source.recv(65536):
            seen.append(data)
            target.sendall(data)
    finally:
        target.shutdown(socket.SHUT_RDWR)


def relay() -> None:
    while True:
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", 7100))
        for pair in ends, ends[::-1]:
            in_background(lambda pair=pair: pass_on(*pair))


fleet, pki = start_fleet(1, 4), f"{TMP}/pki"
make_authority(pki)
make_certificate(pki)
os.environ["SSL_CERT_FILE"] = f"{pki}/ca.pem"
files = "--tls-cert-file", f"{pki}/tidemark.pem", "--tls-key-file", f"{pki}/tidemark.key", "--tls-ca-cert-file", f"{pki}/ca.pem"
tls = *files, "--tls-auth-clients", "no", "--tls-replication", "yes"
master = redis_server(7000, "--repl-diskless-sync-delay", 0, "--tls-port", 7100, *tls)
master("SET", "gold", 100)
need(master("CONFIG", "SET", "requirepass", PASSWORD, "port", 0) == "OK", "the master kept its plain port")
in_background(relay)
link = "--replicaof", "127.0.0.1", 7200, "--masterauth", PASSWORD
replica = redis_server(7001, "--unixsocket", f"{TMP}/replica.sock", "--tls-port", 7101, *link, *tls)
need(until(lambda: replica("GET", "gold") == b"100", 30), "the replica did not catch up")
need(replica("CONFIG", "SET", "requirepass", PASSWORD, "port", 0) == "OK", "the replica kept its plain port")
need(PASSWORD.encode() not in b"".join(seen), "the replica itself showed the password")
write_secret(f"{TMP}/password", PASSWORD + "\n")
source = "rediss://127.0.0.1:7101" if CONTROL else f"redis+unix://{TMP}/replica.sock"
status, words = fleet.run("import", source, "--source-password-file", f"{TMP}/password")
need(status == 0 or "is a replica" in words, words)
clear = [data for data in seen if PASSWORD.encode() in data]
finish(clear, f"in the clear on the link to the master: {clear}; import said {words!r}")
