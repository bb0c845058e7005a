# A618. A busy gateway pauses within a turn

**Open.**
