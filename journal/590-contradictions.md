# 590. Where the documents contradicted each other

**The problem.** An independent reading of 3dcb6e1e's documents listed 22 pairs of statements that cannot both hold. The stronger one was to be made true, unless that is impossible.

## The product changed

| No. | The stronger statement | What made it true |
| --- | --- | --- |
| X1 | Both of a trade's writes happen, or neither | [Checks](370-checking-a-chain-first.md) and [holds](480-logged-holds.md). Expiry waits for a chain too |
| X6 | Secrets appear in no argument | [C28](bug-C28-import-takes-passwords-only-in-arguments.md) |
| X7 | No stale value after a suspension, and no silent loss from an old store | The fixes of B73 and A79 to A86. What is left, most witnesses going back together and a copied image, leaves no evidence |
| X19 | `BADTOKEN` means that the token is bad | [B111](bug-B111-repeated-script-called-not-executed-after-grant.md) |

## The stronger statement is impossible, or was never meant

| No. | The statement | Why not | The documents now say |
| --- | --- | --- | --- |
| X2 | The durable port leaves no gaps with any pool | Two commands that are under way on two connections have no order that a server could see | That a client which waits for each reply leaves none |
| X3 | No credit runs behind a failed debit | The contract's first rule of sessions is that a command's own error stops nothing, as in Redis. Programs that follow it would halt at each `INSUFFICIENT` | That this covers a debit which did not run, and to use a chain |
| X4 | Nothing waits for a disk | A client that writes faster than a disk must be held or refused, or else the loss and the memory have no bound | That no reply waits for its own write, and when requests are held |
| X8 | Eight promises hold with no condition | Each needs one, such as a live mirror | That the contract's assumptions apply to every row |
| X12 | Work is never timed | Lua's library functions do work that no hook can count | That Lua is timed too, by processor time |
| X14 | Most witnesses are enough | A restarted one may have an old disk ([A1](bug-A1-old-disk-votes.md)) | That it counts once others vouch for it |

## One of the two was only out of date

These were settled by reading the code.

| No. | What is true |
| --- | --- |
| X5 | A subscriber that may have missed a message is closed, and a connection ends with its process |
| X9 | During a restore, commands fail as in any outage |
| X11 | The witnesses have all that was announced. The store may only note how far that is |
| X15 | The store keeps the longest lease, so that flag alone does not go back |
| X16 | No clock can end a token. The libraries' rule guards against a gateway that is out of date |
| X17 | `healthy` means that `status` names no problem |
| X18 | `PING`, `ECHO` and `TIME` take no number by themselves, and `KEYS` takes one on each shard |
| X20 | The founders begin a cluster, and by default they are every node in the config |
| X21 | Any connection's first lone `EXEC` gets `INDOUBT`, before `SESSION BEGIN` |

## They are bugs

X10 is [E54](bug-E54-stop-while-etcd-is-down.md), X13 is [D106](bug-D106-full-links-look-sick.md), and X22 is [E41](bug-E41-paused-writers-keep-replies-out.md).
The rest of X9 is E41 and [D59](bug-D59-stream-of-removals-stalls.md).
