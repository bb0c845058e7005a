# A77. A chain that is refused for memory tells its gateway that everything is mirrored

**Fixed.** No release had it. It needs mirrors, a memory limit, a token's chain, and then a lost machine.

**Found by** seed 20056381 with `--mirrors --chains --cluster-clients`, one of 20,000 such seeds. A session was told `kept=2`, and its second write was gone.

**Cause.** A token's `OOM` takes a number, so the shard answers it as it does a request that ran: `Streamed`, if it has a mirror. The usual path then appends two parts to such a reply. The path of chains did not.
So the gateway took the last eight bytes of the error, `memory'.`, for the parts, and believed that the version was mirrored through part 774 million. Every session of that gateway then passed on, and counted as kept, what only one machine knew.

**Fix.** A chain is always answered `Ran`, since its client waits for the whole version anyway. Appending the parts would have worked too, but nothing would read them.

**Test.** A story fills a machine, lets it outrun its mirror, and loses it. With the bug planted, 9 seeds of 24 fail, and without it none.

**Why it was rare.** The machine had to be lost within the same version, with its mirror behind.
