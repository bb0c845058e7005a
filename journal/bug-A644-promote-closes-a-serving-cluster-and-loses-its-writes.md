# A644. `promote` closes a healthy cluster unasked, and loses its last writes

**Open.**
