# E680. So does `changes`, on many shards

**Open.**
