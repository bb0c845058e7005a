# D614. A drain hands a shard to a hung disk

**Open.**
