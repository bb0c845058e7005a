# E657. A new leader drops the cuts of a store's outage, with no gap

**Open.**
