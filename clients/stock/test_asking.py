"""What ioredis's Cluster does when a connection closes behind an ASK, which a stand-in server brings about every time."""

import socketserver
import subprocess
import threading
import unittest

from rig import HERE, HOST, PATIENCE_S, documented_settings

DEFAULTS = """import Redis from "ioredis";
export const connect = (host, port) => new Redis.Cluster([{ host, port }]);"""
PROGRAM = """
const client = connect(process.argv[1], Number(process.argv[2])).on("error", () => {});
console.log(await client.get("key"));
process.exit();"""


class Server(socketserver.ThreadingTCPServer):
    daemon_threads = True
    has_closed = False


class Connection(socketserver.StreamRequestHandler):
    """Answers GET with ASK, until it has closed a connection at its ASKING."""

    server: Server

    def read_word(self) -> str:
        return self.rfile.read(int(self.rfile.readline()[1:]) + 2)[:-2].decode().upper()

    def reply_to(self, words: list[str]) -> str:
        port = self.server.server_address[1]
        match words:
            case ["HELLO", *_]:
                return "%1\r\n+proto\r\n:3"
            case ["CLUSTER", "SLOTS"]:
                return f"*1\r\n*3\r\n:0\r\n:16383\r\n*2\r\n+{HOST}\r\n:{port}"
            case ["GET", _]:
                return "+value" if self.server.has_closed else f"-ASK 12539 {HOST}:{port}"
            case _:
                return "+OK"

    def handle(self) -> None:
        while header := self.rfile.readline():
            words = [self.read_word() for _ in range(int(header[1:]))]
            if words == ["ASKING"] and not self.server.has_closed:
                self.server.has_closed = True
                return
            self.wfile.write(f"{self.reply_to(words)}\r\n".encode())


class ClosedBehindAnAsk(unittest.TestCase):
    def run_ioredis(self, settings: str) -> subprocess.CompletedProcess[str]:
        server = self.enterContext(Server((HOST, 0), Connection))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        command = ["node", "--input-type=module", "--eval", settings + PROGRAM, HOST, str(server.server_address[1])]
        result = subprocess.run(command, cwd=HERE, capture_output=True, text=True, timeout=PATIENCE_S, check=False)
        self.assertTrue(server.has_closed, result.stderr)
        return result

    def test_by_default_the_command_is_answered(self) -> None:
        result = self.run_ioredis(DEFAULTS)
        with self.assertRaisesRegex(AssertionError, "open bug E101:"):
            self.assertEqual(result.returncode, 0, "open bug E101: the program ends")
        self.assertIn("Connection is closed", result.stderr)

    def test_with_the_documented_lines_the_command_is_answered(self) -> None:
        result = self.run_ioredis(documented_settings("On the cluster ports", "ioredis"))
        self.assertEqual((result.returncode, result.stdout), (0, "value\n"))
