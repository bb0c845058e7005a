"""README.md's advice for commands that a broken connection must not part (B149)."""

import subprocess
import unittest

from rig import DURABLE, HERE, HOST, Cluster, Proxy, connect, documented_settings, eventually
from test_settings import LONG_LEASE

CHAIN = """
import Redis from "ioredis";
const client = new Redis(Number(process.argv[2]), process.argv[1]).on("error", () => {});
await client.call("CHAIN", 3, "DEBIT", "gold:{b}", 30, 3, "INCRBY", "gold:{a}", 30).catch(() => {});
await client.get("gold:{a}");
client.disconnect();
"""


class PartedCommands(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = Cluster(self, *LONG_LEASE, "--op-timeout-ms", "50000")

    def test_by_default_a_chain_that_is_sent_again_runs_whole_or_not_at_all(self) -> None:
        self.cluster.call("SET gold:{b} 100")
        proxy = Proxy(self, self.cluster.port + DURABLE)
        proxy.cuts_after = b"*2\r\n"
        command = ["node", "--input-type=module", "--eval", CHAIN, HOST, str(proxy.port)]
        subprocess.run(command, cwd=HERE, check=True, timeout=120)
        self.assertIsNone(proxy.cuts_after)
        eventually("the gold to add up", lambda: sum(int(self.cluster.call(f"GET gold:{{{tag}}}") or 0) for tag in "ab") == 100)

    def test_with_the_settings_a_transaction_does_not_run_without_its_watch(self) -> None:
        for port in self.cluster.port, self.cluster.port + DURABLE:
            with self.subTest(port=port):
                proxy = Proxy(self, port)
                call = connect(self, "ioredis", proxy.port, documented_settings("Commands that belong together", "ioredis"))
                if port == self.cluster.port:
                    call("SESSION BEGIN")
                self.assertEqual(call("SET swords 2", "WATCH swords", "MULTI", "DECR swords", "EXEC")[-1], [1])
                self.assertEqual(call("WATCH swords", "GET swords"), ["OK", "1"])
                self.cluster.call("SET swords 0")
                proxy.cut()
                self.assertRegex(str(call("MULTI", "DECR swords", "EXEC")[-1]), "^-")
                self.assertEqual(self.cluster.call("GET swords"), "0")
