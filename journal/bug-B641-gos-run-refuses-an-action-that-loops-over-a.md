# B641. Go's `Run` leaves half done an action that loops over `Map`

**Open.**
