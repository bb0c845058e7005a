# E659. `changes` gives one removal several times

**Open.**
