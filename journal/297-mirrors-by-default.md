# Mirrors by default

## The problem

Without [mirrors](220-mirrors.md), one lost machine rolls back most sessions. They were to become the default with two copies once the check of the promises and 200,000 fresh seeds had passed with them on.

## The switch

`mirrors` is now true, and `mirrors = false` or `--mirrors=false` turns it off. With one copy the node ignores it, so such a worker pays nothing. We did not add a `no_mirrors`, since one setting is enough.

## The checks

All ran on a debug build, on one heavily loaded machine.

| Check | Result |
| --- | --- |
| The check of the promises, unchanged | As in [277](277-the-last-check.md), only P12 broke, with one copy. But both floods were vacuous: they need a session to be told of a loss, and none was, with 189,033 requests in flight |
| The two floods, with `mirrors = false` | Held, with 19,095 and 97 losses told |
| The 377 tests of real clusters | None expected a loss that mirrors prevent |
| The fault runner, five runs with two copies | No violation |
| Fresh seeds | [295](295-four-seeds-and-the-cost-of-one.md) has the count and the failures. They found [A77](bug-A77-refused-chain-claims-to-be-mirrored.md), which none of the above did |

## What the tests draw

- In a sweep, eight of eleven seeds with two copies have mirrors, which is a third of all. The seed's number decides, so the others run as before.
- Campaigns that seek an older planted bug have none. The rarest shows in one seed of 1,100, and we expect mirrors to make that rarer, since they leave a rollback little to undo. That was not measured.
- CI's fault runner has mirrors in every run with two copies but one. A new run loses zones, and takes the 20 s that two others gave up. Adding zones to an old run was tried first, and drew no fault of a zone in 55 s.
- The outside check turns them off in each run that must see a loss, unless it is about mirrors. So those runs test what they did before.
