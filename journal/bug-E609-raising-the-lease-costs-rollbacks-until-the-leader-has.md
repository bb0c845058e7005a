# E609. Raising `lease_ms` costs rollbacks until the leader has it

**Open.**
