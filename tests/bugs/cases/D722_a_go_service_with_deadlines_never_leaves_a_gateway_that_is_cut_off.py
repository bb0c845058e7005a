"""A Go service whose calls have a deadline of 2 s serves nothing for as long as its first gateway's machine is cut off from the cluster.

Promise: the Go client "keeps to the first gateway that works" (P330), and with two copies every shard serves without any one machine (P62).

Trigger: one machine of three is cut off from the other two, and its clients still reach it. The service has all three URLs.
Its calls end with their contexts just before that gateway would say TRYAGAIN or INDOUBT, and the gateway still answers PING.

Control: the deadline is 5 s, which is over op_timeout_ms.
"""

import time

from rig import golang
from rig.case import CONTROL, finish_timed, need, say
from rig.client import DURABLE, address, is_refused, settled
from rig.cluster import start_fleet
from rig.network import cut
from rig.slots import keys_by_shard

SOURCE = """
package main

import ("bufio"; "context"; "fmt"; "os"; "sync/atomic"; "time"; "tidemark")

func main() {
	limit, _ := time.ParseDuration(os.Args[1])
	client, _ := tidemark.NewClient(os.Args[2:], tidemark.Options{})
	var served, failed, orders atomic.Int64
	for caller := range 20 {
		go func() {
			for ; ; time.Sleep(20 * time.Millisecond) {
				ctx, cancel := context.WithTimeout(context.Background(), limit)
				var err error
				if gold := fmt.Sprint("gold:", caller); caller%2 == 0 {
					_, err = client.ChainOnce(ctx, fmt.Sprint("order:", orders.Add(1)), time.Hour, tidemark.Command{"INCR", gold})
				} else {
					_, err = client.DoIdempotent(ctx, "GET", gold)
				}
				if cancel(); err == nil { served.Add(1) } else { failed.Add(1) }
			}
		}()
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		fmt.Println(served.Swap(0), failed.Swap(0))
	}
}
"""

program = golang.build(SOURCE)
fleet = start_fleet(3, 6, copies=2)
service = golang.Program(program, "5s" if CONTROL else "2s", *(f"redis://{address(node)}:{DURABLE}" for node in (2, 0, 1)))
time.sleep(1)
need(int(service().split()[0]) > 0, "the service did not start")

cut([2], [0, 1])
need(not any(is_refused(settled(0, "INCR", key)) for key in keys_by_shard(6)), "the other two machines do not serve")
say("the other two machines serve every shard")
time.sleep(20)
service()
time.sleep(10)
served, failed = map(int, service().split())
finish_timed(failed > served, f"from 20 to 30 s after the failover, {served} calls were served and {failed} failed")
