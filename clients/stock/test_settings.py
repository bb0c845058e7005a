"""What stock clients do when things fail, by default and with the settings in README.md."""

import subprocess
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from rig import DURABLE, HERE, LIBRARIES, Cluster, Proxy, codes, connect, documented_settings, eventually

# A paused worker is waited for, and costs no rollback.
LONG_LEASE = ["--lease-ms", "60000", "--max-loss-ms", "60000", "--evict-stalled-ms", "0", "--on-crash", "rollback"]
# With their default settings, these may write on the session port.
WRITERS = ["redis-py"]


class DefaultSettings(unittest.TestCase):
    def test_a_refused_credit_does_not_make_its_debit_run_again(self):
        cluster = Cluster(self, "--max-memory", "8MiB")
        filler = connect(self, "redis-py", cluster.port)
        eventually("the limit", lambda: codes(filler("RPUSH {a}filler " + "x" * 500_000)) == ["-OOM"])
        for library in WRITERS:
            with self.subTest(library):
                cluster.call("SET gold:{b} 100")
                call = connect(self, library, cluster.port)
                replies = call("DEBIT gold:{b} 30", "INCRBY gold:{a} 30", "INCR trades:{b}")
                self.assertEqual(codes(replies), [70, "-OOM", "-HALTED"])
                eventually("the halt's end", lambda call=call: call("PING") in (["PONG"], [True]))
                self.assertEqual(call("GET gold:{b}", "GET trades:{b}"), ["70", None])

    def test_a_silent_shard_is_reported_before_the_client_gives_up_and_sends_again(self):
        # With two nodes, the debit could not commit while the second is paused.
        cluster = Cluster(self, *LONG_LEASE, nodes=3)
        calls = {library: connect(self, library, cluster.port) for library in WRITERS}
        for library, call in calls.items():
            call(f"INCRBY {library}:{{b}} 100", f"INCRBY {library}:{{a}} 0")
        cluster.pause(cluster.pid("worker", 1))

        def trade(library):
            return calls[library](f"DEBIT {library}:{{b}} 30", f"INCRBY {library}:{{a}} 30", "INCR trades:{b}", "GET trades:{b}")

        with ThreadPoolExecutor() as threads:
            replies = [codes(replies) for replies in threads.map(trade, WRITERS)]
        self.assertEqual(replies, [[70, "-INDOUBT", "-INDOUBT", "-HALTED"]] * len(WRITERS))
        cluster.resume()
        self.assertEqual([cluster.call(f"GET {library}:{{b}}") for library in WRITERS], ["70"] * len(WRITERS))
        self.assertIsNone(cluster.call("GET trades:{b}"))

    def test_a_debit_is_answered_from_memory_only_with_the_settings_which_ask_for_a_session(self):
        cluster = Cluster(self, "--checkpoint-ms", "20000", *LONG_LEASE)
        for library in LIBRARIES:
            by_default = [0, 1] if library in WRITERS else ["-NOSESSION"] * 2
            for settings, replies in ("", by_default), (documented_settings("On the session port", library), [0, 0]):
                with self.subTest(library, settings=settings):
                    call = connect(self, library, cluster.port, settings)
                    self.assertEqual(codes(call("DECRBY gold 0", "SESSION WAIT 0")), replies)

    def test_a_command_that_is_too_large_does_not_make_its_pipeline_run_again(self):
        call = connect(self, "redis-py", Cluster(self).port)
        first, large, last = call("INCR n", "SET large " + "x" * (65 << 20), "INCR n")
        self.assertEqual((first, last), (1, 2))
        self.assertIn("at most 64 MiB", large)


# Ends the connection at `SESSION BEGIN`, and says whether the caller could catch that.
BREAK_AT_BEGIN = """
import net from "node:net";
const server = net.createServer((socket) => socket.on("data", (data) => {
  for (const command of `${data}`.split(/^\\*\\d+\\r\\n/m).slice(1)) {
    if (command.includes("BEGIN")) return socket.end();
    socket.write(command.includes("HELLO") ? "%1\\r\\n+proto\\r\\n:3\\r\\n" : "+OK\\r\\n");
  }
})).listen(0, "127.0.0.1", async () => {
  await connect("127.0.0.1", server.address().port).catch(() => console.log("caught"));
  server.close();
});
"""


class BrokenConnections(unittest.TestCase):
    def test_a_break_while_node_redis_asks_for_a_session_does_not_end_the_program(self):
        program = documented_settings("On the session port", "node-redis") + BREAK_AT_BEGIN
        node = subprocess.run(["node", "--input-type=module"], input=program, cwd=HERE, capture_output=True, text=True, timeout=120)
        self.assertEqual((node.returncode, node.stdout), (0, "caught\n"), node.stderr)

    def setUp(self):
        self.cluster = Cluster(self)
        self.proxy = Proxy(self, self.cluster.port)

    def test_by_default_a_client_reconnects_unseen_and_only_its_id_shows_it(self):
        for library in LIBRARIES:
            with self.subTest(library):
                call = connect(self, library, self.proxy.port)
                before = call("CLIENT ID")
                self.proxy.cut()
                time.sleep(0.3)
                eventually("a new connection", lambda: call("EXISTS nothing") == [0])
                self.assertNotEqual(call("CLIENT ID"), before)

    def test_with_the_settings_a_command_whose_reply_is_lost_runs_once(self):
        for library in LIBRARIES:
            with self.subTest(library):
                call = connect(self, library, self.proxy.port, documented_settings("On the session port", library))
                self.assertEqual(call(f"INCR {library}"), [1])
                self.proxy.cuts_next_reply = True
                self.expect_ended(call, library)
                self.assertEqual(self.cluster.call(f"GET {library}"), "2")

    def test_with_the_settings_a_connection_that_broke_while_idle_is_not_replaced(self):
        for library in LIBRARIES:
            with self.subTest(library):
                call = connect(self, library, self.proxy.port, documented_settings("On the session port", library))
                self.assertEqual(call(f"INCR {library}"), [1])
                self.proxy.cut()
                time.sleep(0.3)
                self.expect_ended(call, library)
                self.assertEqual(self.cluster.call(f"GET {library}"), "1")

    def test_with_the_settings_a_pool_reconnects_and_sends_nothing_again(self):
        proxy = Proxy(self, self.cluster.port + DURABLE)
        for library in LIBRARIES:
            with self.subTest(library):
                call = connect(self, library, proxy.port, documented_settings("On the fast and durable ports", library))
                self.assertEqual(call(f"INCR {library}"), [1])
                proxy.cuts_next_reply = True
                self.assertRegex(str(call(f"INCR {library}")[0]), "^-")
                self.assertEqual(call(f"GET {library}"), ["2"])

    def expect_ended(self, call, key):
        for command in [f"INCR {key}", f"INCR {key}", "SESSION WAIT 0"]:
            self.assertRegex(str(call(command)[0]), "^-")
            time.sleep(0.15)
