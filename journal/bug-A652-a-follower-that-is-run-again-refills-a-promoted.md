# A652. A follower that is run again refills a promoted cluster

**Open.**
