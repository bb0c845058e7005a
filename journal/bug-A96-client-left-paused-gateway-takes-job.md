# A96. A `BLPOP` whose client has left a paused gateway takes a job

The independent check of ports found it on 3dcb6e1e.

**How it shows.** A BLPOP whose client hung up before the job even existed takes that job, which nobody then gets.

Promise: "a client that has left takes nothing". P79. P16: a pause may cost time, but never a right answer.

Trigger: a gateway is paused. A consumer sends it BLPOP, gives up, and closes its connection. A job is then pushed on another gateway's durable port. The first gateway wakes.

**Cause.** "No look starts unless the client is seen to be there", but only later looks pass through `State::Checking`, which reads the socket to its end (`tend_blocked`, gateway/src/blocking.rs). The first starts in the turn that read the command, although the driver already knows of the close (`is_closing`, node/src/drivers/gateway/event_loop.rs).

**Fix.** The driver tells the gateway of a hang-up as soon as its poll shows it, before the input that precedes it. After a [gap](352-gaps.md), the connection is also read to its end first.

**Test.** `A96_a_client_that_left_a_paused_gateway_takes_a_job.py` in `tests/bugs/cases`. Also `a_pop_whose_client_is_known_to_have_left_never_fetches`.
