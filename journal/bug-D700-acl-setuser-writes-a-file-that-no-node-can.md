# D700. One `ACL SETUSER` writes a file that no node can read

**Open.**
