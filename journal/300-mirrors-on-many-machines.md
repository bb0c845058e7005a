# 300. Mirrors and zones on many machines

Mirrors, zones and the cluster ports have run only with nodes as processes on one machine. That leaves three questions which its 32 cores cannot answer.

1. **Does the main job hold 6M operations a second while machines fail?** With two copies it takes the whole of one machine, whose disk cannot carry three copies of the log. So it has run only with its files in memory and no fault.
   This takes 16 servers, and separate load machines. Each client is run: native, tokens at the cluster ports, and plain commands there. One machine loses power, and another is destroyed.
2. **Do mirrors mend what size costs?** Without them, commit p99 on 128 to 256 machines was 217 to 836 ms in several runs, since each commit waited for whichever machine was stalling. Processes on one machine stall together, and so cannot show this.
   At 128 servers, is commit p99 under 250 ms at half load, does each machine keep 80% of its rate among 16, and does a lost machine cost at most 1% of sessions anything? 256 are run only if 128 leave that open.
3. **Do the promises hold when the faults are not our own imitations?** The history checker runs through a power loss, a destroyed machine and a lost zone.

The scripts are rehearsed on one machine first.
