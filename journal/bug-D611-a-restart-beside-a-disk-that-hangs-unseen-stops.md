# D611. A hung disk stays `healthy` and ready, so `restart` stops all service

**Open.**
