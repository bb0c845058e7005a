# B656. One wrong clock freezes every later cut's time, so `--at` gives old data

**Open.**
