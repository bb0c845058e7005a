# B632. An open order's key reads as absent, so `SET … NX` cancels it and it still runs

**Open.**
