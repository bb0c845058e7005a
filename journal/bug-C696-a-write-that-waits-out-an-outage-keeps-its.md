# C696. A write that waits out an outage keeps its old rights

**Open.**
