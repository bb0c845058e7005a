# B642. Go calls a script that ran refused

**Open.**
