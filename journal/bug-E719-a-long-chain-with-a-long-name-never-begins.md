# E719. A long `CHAIN ONCE` with a long name never begins

**Open.**
