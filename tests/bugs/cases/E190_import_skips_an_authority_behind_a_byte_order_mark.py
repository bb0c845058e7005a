"""Promise: operations.md, Import from Redis: with TLS, "put the authority in `SSL_CERT_FILE`" (P185).

Trigger: that file begins with a byte-order mark. The source has TLS, and a named user who may not `PING`.
In the control the file has no mark.
"""

import os
from pathlib import Path

from rig.case import CONTROL, TMP, finish_timed, forbid
from rig.client import is_other, is_refused
from rig.cluster import start_fleet
from rig.processes import sh
from rig.servers import redis_server

cert, key, trusted = (Path(TMP, name) for name in ("source.pem", "source.key", "trusted.pem"))
extensions = "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
sh(f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=source {extensions} -keyout {key} -out {cert}")
fleet = start_fleet(1, 2)
source = redis_server(7000, "--tls-port", 7001, "--tls-cert-file", str(cert), "--tls-key-file", str(key), "--tls-auth-clients", "no")
source("ACL", "SETUSER", "reader", "on", ">secret", "~*", "+@all", "-ping")
source("SET", "large", b"x" * 2_000_000)
trusted.write_bytes(cert.read_text().encode("utf-8" if CONTROL else "utf-8-sig"))
os.environ["SSL_CERT_FILE"] = str(trusted)
status, words = fleet.run("import", "rediss://reader:secret@127.0.0.1:7001")
length = fleet.client()("STRLEN", "large")
forbid(status == 0 and is_other(length, 2_000_000), f"import exits with 0, and the value has {length} bytes")
finish_timed(status != 0 or is_refused(length), f"import exits with {status}: {words}")
