# E729. It shows a frozen node's old figures as live for 5 s, and calls a refused token a dead node

**Open.**
