"""A write that a Go caller has given up runs seconds later, over a later write that was confirmed.

Promise: P262, which the Go README passes on ("the promises of the URLs' port"). A gateway that wakes from a pause drops the writes
of clients that have given up, so that those cannot land on what was written elsewhere meanwhile.

Trigger: a gateway is paused for 4 s. A game server's `Do` of a SET ends with its context after 200 ms. The player is saved
again through another gateway, and that is confirmed. The library has not hung up, so the first gateway wakes and runs the old SET.

Control: the game server closes its client when the context ends, which is the hang-up that a stock client makes.
With `--unsent`, the library has no connection yet. It then first sends the write almost 4 s after its call has returned.
With `--two-urls`, it knows a second gateway, and so hangs up on a silent one after 1.25 s or more. The pause then lasts 1 s.
"""

import signal
import sys
import time

from rig import golang
from rig.case import CONTROL, finish, need, say, until
from rig.client import DURABLE, address, answered, call
from rig.cluster import start_fleet
from rig.processes import signal_all, thread_states

SOURCE = """
package main

import ("bufio"; "context"; "fmt"; "os"; "time"; "tidemark")

func main() {
	client, _ := tidemark.NewClient(os.Args[1:], tidemark.Options{})
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		if lines.Text() == "close" {
			fmt.Println(client.Close())
			continue
		}
		limit, _ := time.ParseDuration(lines.Text())
		ctx, cancel := context.WithTimeout(context.Background(), limit)
		fmt.Println(client.Do(ctx, "SET", "save:ann", "old"))
		cancel()
	}
}
"""

program = golang.build(SOURCE)
fleet = start_fleet(3, 6, copies=2)
has_two = "--two-urls" in sys.argv
game = golang.Program(program, *(f"redis://{address(node)}:{DURABLE}" for node in range(1 + has_two)))
if "--unsent" not in sys.argv:
    need(game("10s") == "OK <nil>", "the first write failed")

gateway = need(fleet.pids(0, "gateway"), "no gateway")
signal_all(gateway, signal.SIGSTOP)
need(until(lambda: thread_states(gateway) == {"T"}, 5, 0.01), "the gateway did not stop")
say("Do gave:", said := game("200ms"))
need("deadline exceeded" in said, "the call did not end with its context")
if CONTROL:
    game("close")
need(call(1, "SET", "save:ann", "new") == "OK", "the later write was not confirmed")
time.sleep(0.8 if has_two else 3.8)
need(call(1, "GET", "save:ann") == b"new", "the later write is not there")
signal_all(gateway, signal.SIGCONT)
time.sleep(3)
value = answered(call(1, "GET", "save:ann"))
finish(value != b"new", f"'new' was confirmed after the old write's call had returned, and the key holds {value}")
