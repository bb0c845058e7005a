# D672. One node that cannot reach the store holds up the whole archive

**Open.**
