# E717. On 16,384 shards, `SCRIPT LOAD` and `DBSIZE` are silent for over 30 s

**Open.**
