"""Promise: a replica's master is asked "with TLS if the replica has `tls-replication yes`" (operations.md; P66).

Trigger: the replica is named by its plain port on this machine, its master has only TLS, and the import's user may not run `CONFIG`.
A relay before the master's TLS port records what crosses that link. In the control the user may run `CONFIG`.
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
user = "--user", "importer", "on", f">{PASSWORD}", "~*", "+@all", "+config" if CONTROL else "-config"
master = redis_server(7000, "--repl-diskless-sync-delay", 0, "--tls-port", 7100, "--tls-auth-clients", "no", *files, *user)
master("SET", "gold", 100)
need(master("CONFIG", "SET", "port", 0) == "OK", "the master kept its plain port")
in_background(relay)
replica = redis_server(7001, "--bind", "127.0.0.1", "--replicaof", "127.0.0.1", 7200, "--tls-replication", "yes", *files, *user)
need(until(lambda: replica("GET", "gold") == b"100", 30), "the replica did not catch up")
write_secret(f"{TMP}/password", PASSWORD + "\n")
status, words = fleet.run("import", "redis://importer@127.0.0.1:7001", "--source-password-file", f"{TMP}/password")
need(status == 0 or "is a replica" in words, words)
clear = [data for data in seen if PASSWORD.encode() in data]
finish(clear, f"in the clear on the link to the master: {clear}; import said {words!r}")
