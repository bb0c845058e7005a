# 961. The page, for someone on call

**Problem.** The page said that a cluster was slow or full, but not which key, shard or worker was the cause. In an outage it did not say for how long, or that a node was only paused.

## Hot keys

Shards already sample one command in 128 for `HOTKEYS`. The question was how that reaches the page.

| Option | Cost with 1,000 nodes | |
| --- | --- | --- |
| In each worker's report to the leader | Up to 2.5 kB a worker in every report, watched or not. Names of keys would be in every status | Not built |
| The page's node sends `HOTKEYS` | 8,192 requests a second, and no answer while any shard is out | Not built |
| **It asks the 16 workers with the busiest shards** | 16 requests a second, only while a page is open, and none to the leader | Built |

A key is no hotter than its shard, so a key that matters is found. One on a quiet shard of a large cluster may be missed.

| What the workers' loops pay | | How |
| --- | --- | --- |
| Taking samples | 0.18%, 0.19% and 0.22% | `Activity::sample` in `perf record -e cpu-clock`, release 35db004a, two workers, `bench tidewater.toml --sessions 100000 --rate 0` at 2.4M a second. The inlined increment and test are not in it |
| Answering an open page | 0.01% and 0.08% of a core | The loop's time in `schedstat` over 5 s, with and without a poller, 16 shards, dev profile |

**Who sees them.** The metrics token lies in Prometheus's config, and on loopback the page has no login. So the names take a second token wherever the data takes a password.
A user's own password was rejected, since the page is plain HTTP. With no password, the `Host` must be an address or `localhost`, or any site could read them by pointing its name at loopback.

## The rest

- **The time without a commit** comes from workers, since it matters most when there is no leader to ask. I had guessed that cuts advance when idle. They do not, so it is an alarm only while the cluster is unhealthy.
- **A paused node** looks dead to the leader. The page's node asks up to eight such supervisors. One that lists a stopped process, or whose port accepts and then says nothing, is paused. A frozen virtual machine stays `silent`.
  At first only coordinators were asked when no leader answered. A screenshot of two paused nodes marked only one.
- **Resident memory** was 77 to 132 MiB for workers that counted 18 MiB, under a load of 1.5 kB values in the dev profile.

Chromium checked the logins on an address beyond loopback, a width of 360 pixels, and keys with markup, invalid UTF-8 and a right-to-left mark. CI runs one such test.

**Left.** Each poll of an open page still asks the leader for the whole status, as it did before. How long each rollback kept shards out of service is not recorded.
