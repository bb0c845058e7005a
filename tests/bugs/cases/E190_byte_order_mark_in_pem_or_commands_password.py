"""Files that were saved with a byte-order mark are refused, in words that do not name it. Sibling of E165.

Promise: operations.md, Turn on TLS, and Import from Redis (P185). The config, the users' file and a node's password all accept the mark.

Trigger: the mark is in a PEM file, which OpenSSL reads all the same, or in the password's file that `import` is given.
In the control those files have CRLF and no mark.
"""

from pathlib import Path

from rig.case import CONTROL, TMP, finish_timed, need, until
from rig.cluster import start_fleet
from rig.processes import sh
from rig.servers import redis_server
from rig.tls import TlsFleet, make_authority, make_certificate


def save(path: Path, text: str) -> None:
    path.write_bytes(text.replace("\n", "\r\n").encode("utf-8" if CONTROL else "utf-8-sig"))


refusals = []
fleet, source = start_fleet(1, 2), redis_server(7000)
source("CONFIG", "SET", "requirepass", "secret")
save(Path(TMP, "password"), "secret\n")
status, words = fleet.run("import", "127.0.0.1:7000", "--source-password-file", f"{TMP}/password")
if status != 0:
    refusals.append(words)
fleet.stop()

make_authority(TlsFleet.pki)
make_certificate(TlsFleet.pki)
secure = TlsFleet("secure", 1, shards=2)
for name, kind in ("ca.pem", "x509"), ("tidemark.pem", "x509"), ("tidemark.key", "pkey"):
    path = Path(secure.pki, name)
    clean = path.read_text()
    save(path, clean)
    sh(f"openssl {kind} -noout -in {path}")
    secure.start()
    need(until(lambda: secure.running[0].poll() is not None or secure.healthy(0), 60), "the node neither serves nor exits")
    if secure.running[0].poll() is not None:
        refusals.append(secure.node_log(0)[-1])
    secure.stop()
    path.write_text(clean)
unexplained = [words for words in refusals if "order mark" not in words]
finish_timed(unexplained, f"{len(unexplained)} of 4 files are refused with no word of the mark: {unexplained}")
