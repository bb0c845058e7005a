# D716. A pipeline of `CLIENT KILL` gets a worker killed as hung

**Open.**
