"""With no fault, a TLS 1.2 connection is cut at its 16,777,216th record, its reply is dropped, and redis-py runs that INCR twice.

Promise: P37, P38; P67, since docs/clients.md lists no such limit.
Trigger: plain use by a client that speaks TLS 1.2 with its library's default ciphers, of which it prefers AES-GCM.

So many records take a real process twenty minutes. The tests in crates/runtime/src/tls.rs send them with each cipher. This shows that
every client port has the settings that those test, since it chooses ChaCha20 against the client's order. --control offers only that.
"""

import socket
import ssl

from rig.case import CONTROL, finish, need
from rig.client import CLUSTER_DURABLE, CLUSTER_FAST, DURABLE, FAST, PORT, WORKER_DURABLE, WORKER_FAST, Client, address
from rig.tls import TlsFleet, make_authority, make_certificate

fleet = TlsFleet("fleet", 1, shards=1)
make_authority(fleet.pki)
make_certificate(fleet.pki)
need(fleet.start().healthy(), "the cluster did not start")

context = ssl.create_default_context(cafile=f"{fleet.pki}/ca.pem")
context.verify_flags, context.maximum_version = ssl.VERIFY_DEFAULT, ssl.TLSVersion.TLSv1_2
if CONTROL:
    context.set_ciphers("ECDHE+CHACHA20")


def cipher_at(port: int) -> str:
    link = context.wrap_socket(socket.create_connection((address(0), port), 30), server_hostname="tidemark")
    link.sendall(Client.encode(["PING"]))
    need(link.recv(100) == b"+PONG\r\n", f"port {port} does not serve")
    return need(link.cipher(), "there was no handshake")[0]


ciphers = {cipher_at(port) for port in (PORT, FAST, DURABLE, CLUSTER_FAST, CLUSTER_DURABLE, WORKER_FAST, WORKER_DURABLE)}
finish(any("CHACHA20" not in cipher for cipher in ciphers), f"under TLS 1.2 the client ports chose {ciphers}")
