# D723. One dead shard holds up all of a Go service's calls

**Open.**
