"""After a rollback, Go's `Run` refuses an action that loops over what `tidemark.Map` gave it, and leaves it half done. Gold is lost.

Promise: kept commands "give their earlier replies ... The rest run anew" (clients/README.md). This is B99, which was fixed in Python
and Rust, in the new library: its only converter for HGETALL gave a Go map, whose order differs in each loop.

Trigger: an action reads the members' shares, debits the guild's bank, and pays each member. One rollback keeps its first payments
and takes the rest. The action reads no clock and draws nothing.

Control: the action sorts the members.
"""

import signal

from rig import golang
from rig.case import CONTROL, finish, need, say
from rig.client import DURABLE, answered, ask
from rig.cluster import start_up
from rig.processes import signal_all

SOURCE = """
package main

import ("context"; "fmt"; "os"; "slices"; "tidemark")

func main() {
	ctx := context.Background()
	client, _ := tidemark.NewClient(os.Args[2:], tidemark.Options{})
	session, _ := client.Session(ctx)
	plays := 0
	err := session.Run(ctx, func(action *tidemark.Action) error {
		plays++
		shares, err := tidemark.Map(action.Do(ctx, "HGETALL", "shares"))
		if err != nil { return err }
		if _, err := action.Do(ctx, "DEBIT", "bank", 10*shares.Len()); err != nil { return err }
		members := shares.Names()
		if os.Args[1] == "sorted" { slices.Sort(members) }
		for paid, member := range members {
			if plays == 1 && (paid == 20 || paid == 25) { fmt.Println(paid); fmt.Scanln() } // This only places the fault.
			if _, err := action.Do(ctx, "INCRBY", member, shares.Get(member)); err != nil { return err }
		}
		return nil
	})
	fmt.Println(plays, err)
}
"""

MEMBERS = [f"gold:{member}" for member in range(50)]
program = golang.build(SOURCE)
cluster = start_up("--on-crash", "rollback", "--checkpoint-ms", 500)
workers = cluster.pids("worker")
need(ask("CHAIN", 102, "HSET", "shares", *(word for it in MEMBERS for word in (it, 10)), 3, "SET", "bank", 500, port=DURABLE) == [50, "OK"], "no data")

game = golang.Program(program, "sorted" if CONTROL else "as given", f"redis://127.0.0.1:{DURABLE}")
need(game.hear() == "20", "the action did not start")
ask("MSET", *(word for number in range(40) for word in (f"k{number}", 1)), port=DURABLE)  # This commits every shard.
need(game() == "25", "the action did not go on")
signal_all(workers, signal.SIGKILL)
plays, error = game().split(" ", 1)
need(int(plays) > 1, "the rollback took nothing")
say("Run gave:", error)
gold = sum(int(it or 0) for it in answered(ask("MGET", "bank", *MEMBERS, port=DURABLE)))
finish(gold != 500, f"500 gold became {gold}")
