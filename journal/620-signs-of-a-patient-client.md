# 620. Patience needs signs of the client

**Problem.** [Patient connections](550-patient-connections.md) took the lack of a hang-up as proof that a client was there. So a dead client's write could run at any later time ([A136](bug-A136-dead-producers-write-runs-after-the-outage.md)).
A deadline had ensured that no write starts much over a timeout after its client's death. We wanted that bound back.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Let TCP close the connection after a few lost probes | A live client that is briefly out of reach would reconnect, and send its writes again. And a killed process's machine answers probes while it has bytes to deliver |
| Check once, when the gateway's gap ends | A shard's outage is no gap |
| Send the client a byte, to draw a reset | RESP2 has nothing that every library ignores |
| Read without limit | Memory |
| **End patience one timeout after the last sign** | Chosen |

TCP probes a patient client once a second. Four times a second, the gateway asks the kernel when each waiting one last sent a packet. That is a sign if all its input has been read.
Otherwise it counts only as of the last reply, which a dead process's machine would have answered with a reset. So a fast producer stays patient while it gets replies.

When the signs stop, started commands time out, and the writes behind them are refused. Those errors draw the reset that frees a killed producer's connection and input.
The connection is not closed, and is patient again once all is answered.

After a pause of the gateway itself, every sign is old, and live clients have unread input. So it holds its requests while it reads them, for 100 ms to 1 s, and then decides.

## Cost

- A probe a second for each idle patient connection. It is closed after 127 s with no packet, where others get about 12 minutes.
- A live client gets errors in an outage if it is out of reach for a timeout, or is more than 64 MiB ahead. That is less when the thread's room for input is used up.
- The bound is at least 2.5 s, however short the timeout, so that one probe may be lost.
- A proxy answers probes for its client. Behind one, a dead machine is noticed only when the proxy hangs up.
