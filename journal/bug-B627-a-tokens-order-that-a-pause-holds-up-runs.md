# B627. One pause of a gateway runs a token's order twice

**Open.**
