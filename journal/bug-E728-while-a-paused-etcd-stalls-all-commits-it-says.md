# E728. While a paused etcd stalls all commits, it says "Nothing is holding the commit point back". With no leader it gives no lag, and dead nodes stay green

**Open.**
