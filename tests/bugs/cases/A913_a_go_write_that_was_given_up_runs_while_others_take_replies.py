"""With no fault, a write that a Go caller has given up runs seconds later, over a later write that was confirmed.

Promise: the Go README. When a context ends, "the library hangs up on a sent write, so that it starts within a lease or never".

Trigger: 2,000 goroutines each `Do` a CHAIN, and a connection runs those one at a time. Another's SET is queued behind them, and its
context ends after 100 ms. A second later, well over a lease, it sets the key anew through the same client, which is confirmed.

--control has the chains' callers give up too.
"""

import time

from rig import golang
from rig.case import CONTROL, finish, need, say
from rig.client import DURABLE, address, answered, call
from rig.cluster import start_fleet

SOURCE = """
package main

import ("context"; "fmt"; "os"; "sync"; "time"; "tidemark")

func main() {
	client, _ := tidemark.NewClient(os.Args[2:], tidemark.Options{})
	do := func(limit time.Duration, command ...any) error {
		ctx, cancel := context.WithTimeout(context.Background(), limit)
		defer cancel()
		_, err := client.Do(ctx, command...)
		return err
	}
	patience, _ := time.ParseDuration(os.Args[1])
	do(20*time.Second, "SET", "save:ann", "first")
	var traders sync.WaitGroup
	for i := 0; i < 2000; i++ {
		traders.Add(1)
		go func() {
			defer traders.Done()
			do(patience, "CHAIN", 3, "DECRBY", fmt.Sprint("gold:", i), 1, 3, "INCRBY", fmt.Sprint("gold:", i+1), 1)
		}()
	}
	time.Sleep(10 * time.Millisecond)
	fmt.Println(do(100*time.Millisecond, "SET", "save:ann", "old"))
	gaveUp := time.Now()
	time.Sleep(time.Second)
	fmt.Println(do(20*time.Second, "SET", "save:ann", "new"))
	traders.Wait()
	fmt.Println(time.Since(gaveUp))
}
"""

program = golang.build(SOURCE)
start_fleet(3, 6, copies=2)
time.sleep(2)
game = golang.Program(program, "100ms" if CONTROL else "20s", f"redis://{address(0)}:{DURABLE}")
# A write that is not queued behind the chains may be confirmed in time.
ending = game.hear()
need("deadline exceeded" in ending or ending == "<nil>", f"the call ended with {ending}")
need(game.hear() == "<nil>", "the later write was not confirmed")
say("the last chain returned this long after the caller gave up:", game.hear())
time.sleep(3)
value = answered(call(1, "GET", "save:ann"))
finish(value != b"new", f"'new' was sent a second after the old write's call had returned, and was confirmed. The key holds {value}")
