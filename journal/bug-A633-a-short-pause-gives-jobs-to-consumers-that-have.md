# A633. A pause of 0.3 s gives jobs to consumers that have left

**Open.**
