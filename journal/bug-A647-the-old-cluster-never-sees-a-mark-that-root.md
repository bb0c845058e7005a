# A647. It never sees a mark that root wrote

**Open.**
