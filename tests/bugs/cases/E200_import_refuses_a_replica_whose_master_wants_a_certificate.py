"""Promise: `import` copies a replica that has caught up, and asks its master "with the same credentials" (operations.md; P181).

Trigger: the replica is named by its plain port, and follows its master over TLS. The master has Redis's default, `tls-auth-clients yes`.
The import must say that it needs one, and then work with one. In the control the master asks for no certificate.
"""

import os

from rig.case import CONTROL, TMP, finish, need, until
from rig.cluster import start_fleet
from rig.servers import redis_server
from rig.tls import make_authority, make_certificate

fleet, pki = start_fleet(1, 4), f"{TMP}/pki"
make_authority(pki)
make_certificate(pki)
os.environ["SSL_CERT_FILE"] = f"{pki}/ca.pem"
files = "--tls-cert-file", f"{pki}/tidemark.pem", "--tls-key-file", f"{pki}/tidemark.key", "--tls-ca-cert-file", f"{pki}/ca.pem"
master = redis_server(7000, "--repl-diskless-sync-delay", 0, "--tls-port", 7100, "--tls-auth-clients", "no" if CONTROL else "yes", *files)
replica = redis_server(7001, "--replicaof", "127.0.0.1", 7100, "--tls-replication", "yes", *files)
master("SET", "gold", 100)
need(until(lambda: replica("GET", "gold") == b"100", 30), "the replica did not catch up")
status, words = fleet.run("import", "127.0.0.1:7001")
if not CONTROL:
    if status == 0 or "--source-cert" not in words:
        finish(True, f"with no certificate: {words}")
    status, words = fleet.run("import", "127.0.0.1:7001", "--source-cert", f"{pki}/tidemark.pem", "--source-key", f"{pki}/tidemark.key")
finish(status != 0 or fleet.client()("GET", "gold") != b"100", words)
