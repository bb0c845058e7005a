# B630. A failover to a machine whose clock is ahead ends names early

**Open.**
