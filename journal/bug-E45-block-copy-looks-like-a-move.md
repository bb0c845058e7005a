# E45. A block-level copy of a cluster accepts the original's earlier tokens

**Given up: no fix is possible.** It is among [the limits](../docs/contract.md#limits-that-no-fix-can-remove).

**Found by** an independent check of the operator's tools, on real processes, in three runs of three.

**How it shows.** The disk image of a stopped cluster is copied, and the copy runs at other addresses beside the original. A token from before the copy works on both. The guide said that each refuses the other's tokens.
No answer is wrong, since both clusters have all that such a token has seen. A token that has seen more is refused by its era.

**Cause.** A copy is recognised by its directory's inode and birth time, and an image keeps both.

**Why no fix is possible.** A cluster whose own disks are moved to new addresses must keep its tokens. Its nodes then read the very same bytes, with the same config, as those of a copied image.
Only the original could tell them apart, and a copy must never call it. The guide now says to copy the files once more in such a clone, after which it draws a key of its own.
