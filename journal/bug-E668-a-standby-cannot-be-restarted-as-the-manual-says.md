# E668. `restart` never begins on a standby

**Open.**
