# 812. The gateway's targets, and what stops each

This follows [810](810-a-flooded-gateway.md) and [811](811-one-queue-in-the-gateway.md), and is by someone who wrote neither. Figures are for f21aa697 unless they name another commit.

| Target | Today | What stops it |
| --- | --- | --- |
| One queue, and a command classified once | Met | |
| A connection's state is private | 1 public field of 29, from 41 | Its methods are still in 34 files |
| Libraries' habits are one table | Met: `client/libraries.rs` | |
| No circle among the main parts | Met. Of 36 imports between 11 parts, none runs upwards | Two circles remain among the files of `conversation/` |
| A flood keeps 80% of the peak | **Missed:** 55 to 78% on the fast port in three runs, and 44% on the durable one in one | [Short batches](#the-flood), and a busy machine |
| It shares fairly | Within a factor of 2.1 on the fast port, and of 8 on the durable one | The durable run had only about five shares for each connection |
| It stays in a stated memory | 0.55 to 1.05 GB for 10,000 connections | [D300](bug-D300-a-flood-from-named-libraries.md) once took 6 GB |
| `INDOUBT` only if a command may have run | **Missed** | A stock client may have sent the same write elsewhere, so one that never started here is still in doubt |
| E40 and E41 close | **Missed** | [Neither has a sound fix](#the-open-bugs) |
| 1,500 lines shorter | **Missed:** 2,291 longer, from 14,267 to 16,558 | [Features](#the-lines) |
| No port is slower | Not timed again. Entry 811 has the session port and tokens perhaps 10% dearer | No quiet machine |
| Someone else has tried to break it | Done, in [891](891-the-request-path-read-by-someone-else.md) and [993](993-staging-the-new-mechanisms.md) | Both led to wrong answers being found. The last, [B541](bug-B541-a-queued-pipeline-is-left-in-silence.md), has a fix that someone else has read, but not attacked |
| Token format 3 goes | Met. Formats 1, 2, 4 and 5 open | |
| No riddles | Met for the gateway's [listed ones](#the-names) | The coordinator's and the store's were not touched |
| The coordinator's timeouts in one place | **Missed:** 135 constants in 51 files, from 115 | Not attempted |
| No circle in `leader/` | **Missed:** one circle has 26 files | Not attempted |
| Old formats converted in one module | **Missed:** 10 files say "before there were terms", from 9 | Not attempted |

## The flood

A generator in C pipelined `SET`s of 160 bytes without limit, at a release build of 7e871b64 with three nodes, 24 shards and two copies. All shared eight cores of a machine whose load was 33 to 123.
Each cell gives 20 connections, then **10,000**, then 20 again. No command failed.

| Port | Thousands of results a second | The gateway's processor time for each, in µs | The workers' |
| --- | --- | --- | --- |
| Fast | 530, **355**, 375 | 1.9, **2.4**, 2.1 | 4.0, **5.5**, 6.3 |
| Durable | 192, **79**, 165 | 2.7, **5.3**, 2.0 | 6.5, **6.2**, 6.2 |
| Session | 25, **39** | 10.5, **17.3** | 35.7, **11.3** |

A connection must hear something about every 1.5 s, so its share is the rate times that, divided by 10,000. That was 53 commands on the fast port and 12 on the durable one.
Over 24 shards, a request then has about 2.5 or 1.3 commands, where 20 connections send up to 256. So the slower the machine, the smaller the part of its peak that it keeps.
Those sizes are computed, and a run with three shards that would have confirmed the cause was lost to the load. The cure is to let connections share a request. But a rollback is judged for each connection's lane, so that is a redesign.

`a_flooded_gateway_collapses.py` holds on a debug build with B541's fix, with no error. Its two runs gave 360, **213**, 409 and 333, **234**, 410 thousand results a second, which is 55 and 63%.

Repeats at a load of 160 to 380 had timeouts even with 20 connections, and give no share. They did show floods that gave almost nothing but errors. That led to [D540](bug-D540-a-flood-of-slow-commands.md), which is narrowed and open.

With cores on which it came first, a debug build served 10,000 connections named redis-py, each with pipelines of 400 `INCR`s on the durable port, at 660,000 to 740,000 results a second.

## The lines

From `git log --numstat 17b4b48b.. -- crates/gateway/src`, with each commit counted under its main subject:

| Subject | Lines |
| --- | --- |
| `CLIENT KILL`, `MONITOR`, `LATENCY` and the page | +692 |
| Pacing a flood, and its fixes | +576 |
| True figures in `INFO` and `CLIENT LIST` | +347 |
| One queue, private state and layers | +330 |
| `CHAIN` as one command, and `CHAIN ONCE` | +276 |
| Fixes of chains, stops and import | +286 |
| Refusing libraries that resend, and ending halts | +181 |
| Replies held for a mirror | +142 |
| Longer names | +8 |
| Waits with no token on the fast ports, removed | −547 |

So without any new feature, the restructuring would still have added 330. Little is left to delete. Only two pairs of places share six identical lines: a signature, and two adapters of twelve lines.
No public function is without a caller.

## The open bugs

[E204](bug-E204-blocked-xread-told-of-no-loss.md) is fixed. The others were read again for a fix that needs no new rule by name, timer or count of bytes. These are arguments, and none was built.

| Bug | Why it stays |
| --- | --- |
| D300, E40 | A library that times its whole write must be read, or it repeats the pipeline. What can be neither run nor kept must then be refused. One run of D300's flood gave 156,000 results a second, no error and 1.05 GB, perhaps because the starved generator wrote slowly |
| D256 | The network can cut a long pipeline so that its first piece looks like one lone command. Only a larger count of bytes or a shorter timer would part them |
| D257 | A program that awaited its failed `WATCH`, and one that did not, send the same bytes |
| D255 | Holding back the invalid line would trade a stuck subscriber for a pipeline that may run twice |
| D199, E123 | Nothing marks where a pipeline ends |
| E41 | Unread replies may be the only copies of what was popped. They would have to go to a disk |

## The names

Earlier entries keep the old words.

| Was | Is |
| --- | --- |
| A blocking command's look | Fetch |
| Senior, junior | Oldest master, other master |
| `Patience`, a patient connection | `TimeoutPolicy`, an untimed connection |
| `Sightings`, `Sighting` | `Liveness`, `MonitorEvent` |
| Forsaken, neglect, `Hindrance`, outstayed | Left after a gap, unread, `StallCauses`, login overdue |
