# A621. A paused worker has had no cluster client yet

**Open.**
