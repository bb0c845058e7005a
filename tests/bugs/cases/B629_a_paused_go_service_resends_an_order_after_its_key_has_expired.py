"""A Go service that is paused between two attempts at a `ChainOnce` makes the next however late it wakes, so the order runs twice.

Promise: `ChainOnce` "sends the chain again until it has an outcome, for at most half of keep", "and it runs once" (clients/go).

Trigger: the service's connections are refused for a moment, and it is paused for 12 s while it waits to try again. The order is kept
for 10 s. The player sends it to another copy of the service at once, where it is confirmed. The first wakes, connects, and sends it.

Control: the pause lasts 2 s.
"""

import signal
import time

from rig import golang
from rig.case import CONTROL, finish, need, say
from rig.client import DURABLE, address, answered, call
from rig.cluster import start_fleet
from rig.network import heal, nft

SOURCE = """
package main

import ("context"; "fmt"; "os"; "time"; "tidemark")

func main() {
	client, _ := tidemark.NewClient(os.Args[1:], tidemark.Options{})
	fmt.Println("ordering")
	fmt.Println(client.ChainOnce(context.Background(), "order:77", 10*time.Second,
		tidemark.Command{"DEBIT", "gold:ann", 30}, tidemark.Command{"INCRBY", "gold:bob", 30}))
}
"""

program = golang.build(SOURCE)
fleet = start_fleet(3, 6, copies=2)
need(call(0, "SET", "gold:ann", 100) == "OK", "no gold")

nft(f"table ip cut {{ chain c {{ type filter hook input priority 0; tcp dport {DURABLE} reject with tcp reset; }}; }}")
first = golang.Program(program, f"redis://{address(0)}:{DURABLE}")
first.hear()
time.sleep(0.9)
first.process.send_signal(signal.SIGSTOP)
heal()
second = golang.Program(program, f"redis://{address(1)}:{DURABLE}")
second.hear()
need(second.hear() == "[70 30] <nil>", "the repeat was not confirmed")
time.sleep(2 if CONTROL else 12)
first.process.send_signal(signal.SIGCONT)
say("the first copy's call gave:", first.hear())
gold = answered([call(1, "GET", "gold:ann"), call(1, "GET", "gold:bob")])
finish(gold != [b"70", b"30"], f"after one order of 30, Ann and Bob have {gold}")
