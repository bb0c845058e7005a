# E726. A killed connection with a blocked pop stays open

**Open.**
