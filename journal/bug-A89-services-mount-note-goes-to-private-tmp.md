# A89. Under the shipped service, a node can forget that its disk must be mounted, and start empty

The independent check of the operating system, names and TLS found it on 3dcb6e1e.

**How it shows.** Under the shipped service, the note of the disk's mount can go to a /var/tmp that systemd empties. A start without the disk then serves an empty cluster.

Promise: P55, P1. Confirmed keys read as missing, and writes that it then confirms vanish when the disk is back.

Trigger: one node; /var/lib is a file system of its own, as in deploy/test.sh; /var/lib/tidemark is on another disk that no mount unit covers, and that is late or absent at one start.

No systemd runs here. The node gets the mounts and environment that the unit asks for.

**Cause.** `crates/node/src/mount_note.rs` prefers a place beyond *every* mount, so it passes over the unit's own /var/lib/tidemark-notes for /var/tmp, with no warning. With `PrivateTmp=true` that is removed at each stop (systemd.exec(5)).

**Fix.** A note is kept outside the nearest mount as well as outside them all. So the unit's own directory has one, whatever becomes of `/var/tmp`. With A88's fix, a node that lost both would still found nothing.

**Test.** `A89_the_services_mount_note_goes_to_a_private_tmp_that_each_stop_empties.py` in `tests/bugs/cases`.
