# A604. A half-failed zone confirms writes alone, and they go with it

**Open.**
