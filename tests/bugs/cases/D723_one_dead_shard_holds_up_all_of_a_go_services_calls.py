"""While one machine's shards are down, most of a Go service's calls to sound shards miss their deadline too.

Promise: plain commands "run at the same time on different shards" (docs/clients.md), and "any number of goroutines may share a client".
A pool of connections loses only the calls for the dead shards. Each call here is lone, so its caller cannot choose what it waits behind.

Trigger: one copy, and one machine of three is lost. A service makes about 500 reads a second with a deadline of 1 s, and one in 20 is
for a dead shard. Each of those blocks a shared connection for op_timeout_ms, and the library has 16.

Control: the reads for the dead shard go through a client of their own.
"""

import time

from rig import golang
from rig.case import CONTROL, finish_timed, need
from rig.client import DURABLE, address, is_refused, settled
from rig.cluster import start_fleet
from rig.slots import keys_by_shard

SOURCE = """
package main

import ("bufio"; "context"; "fmt"; "os"; "sync/atomic"; "time"; "tidemark")

func main() {
	client, _ := tidemark.NewClient(os.Args[4:], tidemark.Options{})
	other := client
	if os.Args[1] == "apart" { other, _ = tidemark.NewClient(os.Args[4:], tidemark.Options{}) }
	var served, failed atomic.Int64
	go func() {
		for call := 0; ; call++ {
			time.Sleep(2 * time.Millisecond)
			go func() {
				ctx, cancel := context.WithTimeout(context.Background(), time.Second)
				defer cancel()
				if call%20 == 0 {
					other.DoIdempotent(ctx, "EXISTS", os.Args[3])
				} else if _, err := client.DoIdempotent(ctx, "EXISTS", os.Args[2]); err == nil {
					served.Add(1)
				} else {
					failed.Add(1)
				}
			}()
		}
	}()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		fmt.Println(served.Swap(0), failed.Swap(0))
	}
}
"""

program = golang.build(SOURCE)
fleet = start_fleet(3, 6, copies=1)
sound, dead = (keys_by_shard(6)[fleet.shards_on(node)[0]] for node in (0, 2))
fleet.lose(2)
time.sleep(3)
need(not is_refused(settled(0, "INCR", sound)), "the sound shard does not serve")
service = golang.Program(program, "apart" if CONTROL else "shared", sound, dead, *(f"redis://{address(node)}:{DURABLE}" for node in (0, 1)))
time.sleep(4)
service()
time.sleep(8)
served, failed = map(int, service().split())
finish_timed(failed > served / 10, f"of the reads of a sound shard, {served} were served and {failed} missed their deadline")
