# A686. An import drops live keys if the source's clock is behind, and calls them verified

**Open.**
