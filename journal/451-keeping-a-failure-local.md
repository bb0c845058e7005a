# Keeping a failure local

An offer needs every shard. So one shard with no offer, or one survivor that is late with its flush, made a lost machine roll back everybody (E150, E151, E152, E160).
None of the fixes changes which cuts are consistent. They change only when a stream is recorded, and when a rollback is decided.

## A shard with no stream

- **Chosen: begin the stream before the shard serves.** The leader needed no change. The model's option `S` checks that a move leaves no moment without an offer.
- **Not built: never answer with `Part::ANY`, and count a shard with no stream as having an empty offer.** That would also cover the moment after a rollback. But the leader must then know, durably, that each owner follows the rule, and `mirrors` is each node's own setting. A wrong guess would keep a credit without its debit.

## A copy that lacks the stream's base

- **Chosen: leave the earlier stream on record until the copy has the base.** Sessions wait for commits meanwhile, as after any change of mirror. A copy that has made no progress for a lease is not waited for, or a dead machine would turn mirrors off.
- **Not built: send the mirror what the copy lacks.** The stream ended in order to keep that write off the mirror's link.
- **Unsound: take an offer that one disk has.** It would be announced as committed.

A shard's first stream does not wait, since there is no earlier one to fall back on.

## The flush

We first meant to have workers report their progress through a flush. But a worker in a long turn reports nothing, nor does a disk in a long sync, and the other survivors wait for that worker's copies. So the leader checks the promise's own conditions, and waits while they hold.

The first version also required each survivor's heartbeat within half a lease, and waited 1.5 s. At a load average far over the cores, one kill in eight still rolled back bystanders, though every offer had come. We infer that the flush was cut short. Now a connected survivor is waited for until it is lost by the usual rule, or for 2 s. With the lease, that is within the default timeout of 3 s.

## What is left

- A second machine that fails in the few milliseconds after a rollback has no stream on record.
- A copy that lags by more than its owner's [budget](450-what-is-kept-for-a-copy-that-lags.md) cannot keep an offer.
- A survivor that needs over 2 s to flush is still rolled back. The leader logs that.
