"""Promise: `import` copies a replica that has caught up, if "its master can be reached too" (the changelog; operations.md; P181).

Trigger: the replica is named by its plain port, and follows its master over TLS.
It is current, and its master is sound and in reach. In the control both links are plain TCP.
"""

import os

from rig.case import CONTROL, TMP, finish_timed, need, until
from rig.cluster import start_fleet
from rig.servers import redis_server
from rig.tls import make_authority, make_certificate

fleet, pki = start_fleet(1, 4), f"{TMP}/pki"
make_authority(pki)
make_certificate(pki)
os.environ["SSL_CERT_FILE"] = f"{pki}/ca.pem"
files = "--tls-cert-file", f"{pki}/tidemark.pem", "--tls-key-file", f"{pki}/tidemark.key", "--tls-ca-cert-file", f"{pki}/ca.pem"
master = redis_server(7000, "--repl-diskless-sync-delay", 0, "--tls-port", 7100, "--tls-auth-clients", "no", *files)
link = (7000,) if CONTROL else (7100, "--tls-replication", "yes", *files)
replica = redis_server(7001, "--replicaof", "127.0.0.1", *link)
master("SET", "gold", 100)
need(until(lambda: replica("GET", "gold") == b"100", 30), "the replica did not catch up")
status, words = fleet.run("import", "127.0.0.1:7001")
need(status == 0 or "is a replica" in words, words)
finish_timed(status != 0, words)
