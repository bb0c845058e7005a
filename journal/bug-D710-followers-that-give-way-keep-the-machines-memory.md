# D710. Followers that give way keep the machine's memory

**Open.**
