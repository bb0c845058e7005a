# State machines that write to links

**Problem.** The simulator has to drive the production worker, coordinator, client and gateway, and the hot path has to
run at millions of requests a second. Either need, met late, would force a rewrite of the other.

**Options** (argued, not measured).

1. *Async tasks over a swappable runtime.* Pleasant, but a simulator must then replace the runtime, and a task for each
   request costs an allocation and a wake-up on a path whose whole budget is a few hundred nanoseconds.
2. *Pure cores that return typed messages*, encoded by the driver. The simulator would skip the codec, and each reply
   would be built once as a value and again as bytes.
3. *Pure cores that append bytes to per-link buffers* (`wire::Links`), and are handed whole frames and the time.

**Choice.** The third. A reply is written in place into the buffer that `write` will be given, and the simulator runs the
codec too. There is no batch frame: a batch is whatever one `write` carried, so batching needs no timer and grows by
itself under load. Disks have the same shape: a core hands out tasks, and a blocking half runs them on a thread, or at a
simulated moment.

**Cost.** Cores keep their own deadlines (`next_deadline`), and a forgotten one is a latency bug that no type catches.
