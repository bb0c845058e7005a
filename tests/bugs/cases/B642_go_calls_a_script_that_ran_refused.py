# Expected to fail: open bug B642.
"""Go's `Do` says that a script did not run, though it did, if the script's own error is empty or begins with a space.

Promise: P68, "not run" is said only when it is known. `Do`'s comment says that any error of the server's but INDOUBT is a CommandError.

Trigger: a script debits a purse, and then returns an error whose reason is empty.

Control: the reason is a word.
"""

from rig import golang
from rig.case import CONTROL, finish, need
from rig.client import DURABLE, ask
from rig.cluster import start_up

SOURCE = """
package main

import ("context"; "fmt"; "os"; "tidemark")

func main() {
	client, _ := tidemark.NewClient(os.Args[2:], tidemark.Options{})
	_, err := client.Do(context.Background(), "EVAL", "redis.call('DECRBY', KEYS[1], 30) return {err = ARGV[1]}", 1, "gold:ann", os.Args[1])
	fmt.Printf("%T\\n", err)
}
"""

program = golang.build(SOURCE)
start_up()
kind = golang.Program(program, "banned" if CONTROL else "", f"redis://127.0.0.1:{DURABLE}").hear()
need(ask("GET", "gold:ann", port=DURABLE) == b"-30", "the script did not run")
finish("Refused" in kind, f"the script ran, and the call gave a {kind}")
