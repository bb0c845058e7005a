# E679. At half a second a request, the archive falls behind for ever

**Open.**
