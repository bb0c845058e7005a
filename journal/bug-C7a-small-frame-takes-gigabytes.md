# C7a. A client's small frame takes gigabytes of a worker

**How it showed.** A frame of 28 KB from a client with only the password made a worker allocate 720 MiB.

**The cause.** A worker decoded a whole message before it asked whether the link may send it. Seven bytes of a cut stand for 16,384 versions, and a feed may hold any number of cuts.

**The fix.** On a client's link, the kind of a message is checked before it is decoded. The six kinds that a client may send each have a fixed size. Coordinators and relays already closed a client's link before reading it.

**The test** is `a_message_that_only_peers_send_is_refused_before_it_is_decoded`, in `crates/server/tests/hostile_frames.rs`. Without the fix, a frame of under 1,000 bytes took 13 MB.

**The cost** is one comparison for each frame from a native client.

**An independent attempt to break it.** By reading, a channel of a trunk has its trunk's trust, a kind that is encoded in two bytes is refused, and each message that a client may send has a fixed size. The fuzz target `native` now also sends greetings, limits on replies, and stamps that are a little ahead.
