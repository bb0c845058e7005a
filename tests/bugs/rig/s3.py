"""What the cases about S3 share: a MinIO, and a proxy in front of it."""

import hashlib
import hmac
import http.client
import http.server
import os
import threading
import time
import urllib.parse
from collections.abc import Callable

from .case import TMP, in_background, need, until
from .client import http as fetch
from .cluster import Fleet
from .processes import spawn

HOST, S3_PORT, PROXY_PORT, KEY, SECRET, URL = "127.0.0.1", 9000, 9100, "the-key-id", "the-secret-key", "s3://game/eu"
Answer = tuple[int, list[tuple[str, str]], bytes]


def start_minio() -> str:
    """Returns an archive's URL. Processes that are started from now on use this server, with static keys."""
    os.makedirs(f"{TMP}/minio/game", exist_ok=True)
    keys = {"MINIO_ROOT_USER": KEY, "MINIO_ROOT_PASSWORD": SECRET, "MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "HOME": TMP}
    spawn(["minio", "server", "--quiet", "--address", f"{HOST}:{S3_PORT}", f"{TMP}/minio"], f"{TMP}/minio.out", env={**os.environ, **keys})
    need(until(lambda: fetch(f"http://{HOST}:{S3_PORT}/minio/health/cluster")[0] == 200, 30), "minio did not start")
    os.environ.update(AWS_ENDPOINT_URL=f"http://{HOST}:{S3_PORT}", AWS_ACCESS_KEY_ID=KEY, AWS_SECRET_ACCESS_KEY=SECRET)
    return URL


def request(method: str, target: str, body: bytes = b"", headers: dict[str, str] | None = None) -> Answer:
    """Signs a request, and sends it to MinIO."""
    stamp, (path, _, query) = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), target.partition("?")
    signed = {"host": f"{HOST}:{S3_PORT}", "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": stamp}
    signed = dict(sorted({**signed, **{name: value for name, value in (headers or {}).items() if name.startswith("x-amz-checksum")}}.items()))
    query = urllib.parse.urlencode(sorted(urllib.parse.parse_qsl(query, keep_blank_values=True)), quote_via=urllib.parse.quote)
    text = "\n".join([method, path, query, *(f"{name}:{value}" for name, value in signed.items()), "", ";".join(signed), "UNSIGNED-PAYLOAD"])
    scope, key = f"{stamp[:8]}/us-east-1/s3/aws4_request", f"AWS4{SECRET}".encode()
    for part in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{stamp}\n{scope}\n{hashlib.sha256(text.encode()).hexdigest()}"]:
        key = hmac.digest(key, part.encode(), "sha256")
    signature = f"AWS4-HMAC-SHA256 Credential={KEY}/{scope}, SignedHeaders={';'.join(signed)}, Signature={key.hex()}"
    link = http.client.HTTPConnection(HOST, S3_PORT)
    link.request(method, target, body, {**(headers or {}), **signed, "authorization": signature})
    answer = link.getresponse()
    try:
        return answer.status, answer.getheaders(), answer.read()
    finally:
        link.close()


def refusal(status: int, code: str) -> Answer:
    body = f"<?xml version='1.0'?><Error><Code>{code}</Code></Error>".encode()
    return status, [("Content-Length", str(len(body)))], body


class Proxy:
    """Stands in front of MinIO for the processes that are started from now on. `answer` gives each reply, or None to close the connection."""

    def __init__(self, answer: Callable[[str, str, bytes, dict[str, str]], Answer | None] = request, upload_rate: float | None = None) -> None:
        self.upload_rate, self.uploaded, turn, proxy = upload_rate, 0, threading.Lock(), self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def serve(self) -> None:
                left, parts = int(self.headers.get("content-length", 0)), []
                while left and (part := self.rfile.read(min(left, 1 << 16))):
                    with turn:  # All connections share one link.
                        time.sleep(len(part) / proxy.upload_rate if proxy.upload_rate else 0)
                        proxy.uploaded += len(part)
                    time.sleep(0)
                    left -= len(part)
                    parts.append(part)
                reply = None if left else answer(self.command, self.path, b"".join(parts), {k.lower(): v for k, v in self.headers.items()})
                if reply is None:
                    self.close_connection = True
                    return
                headers = {name.lower(): value for name, value in reply[1] if name.lower() != "transfer-encoding"}
                self.send_response_only(reply[0])
                for name, value in {"content-length": str(len(reply[2])), **headers}.items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(reply[2])

            do_GET = do_PUT = do_POST = do_DELETE = do_HEAD = serve

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 256

            def handle_error(self, *_: object) -> None:
                pass

        in_background(Server((HOST, PROXY_PORT), Handler).serve_forever)
        os.environ["AWS_ENDPOINT_URL"] = f"http://{HOST}:{PROXY_PORT}"


def fill(fleet: Fleet, megabytes: int, prefix: str = "k") -> None:
    replies = fleet.client().many([("SET", f"{prefix}{n}", os.urandom(100_000)) for n in range(10 * megabytes)])
    need(set(replies) == {"OK"}, f"the data was not written: {set(replies)}")
