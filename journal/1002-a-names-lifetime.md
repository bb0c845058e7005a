# A name's lifetime is in its outcome

An order's name must live its seconds by the cluster's uptime ([B630](bug-B630-one-wrong-clock-makes-an-order-run-twice.md)), and still be a key that a client can read and delete. The options were argued.

| Where the uptime is kept | Why not |
| --- | --- |
| A second, hidden key for each name | It nearly doubles an order's memory and log, and every deletion must find it |
| For each shard, the offsets between its clock and the uptime | A deadline does not say under which offset it was set. After a stop of five minutes, one name of 30 days would give every new name five minutes more, for a month |
| A hidden copy that is made only when a name expires early | The key would read as absent while its order had run |
| **A last line in the outcome** | Chosen |

The key keeps its deadline by the wall clock, so the usual case costs nothing more. Only a key that is due is looked at.

- The line has both the start and the length. With only the end, a restore into a young cluster would keep each name for the old cluster's whole age. A name that begins in the future is left to its deadline.
- `EXPIRE` and `GETEX` take the line off, so a client's own deadline holds.
- An idle leader announces the uptime once a minute, so each worker adds the time since it heard it. Under a second is put down to rounding. A name can therefore end two seconds early under a wrong clock, which the floor on `seconds` allows for.
