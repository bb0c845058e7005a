# 860. Queues stay at the client

**Problem ([D106](bug-D106-full-links-look-sick.md)).** Heartbeats, reports and logs queued behind load. A full link made a machine look sick, and a slow handover became a rollback. Packets also grew with the number of clients.
