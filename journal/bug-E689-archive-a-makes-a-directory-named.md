# E689. `archive = "~/a"` makes a directory named `~`

**Open.**
