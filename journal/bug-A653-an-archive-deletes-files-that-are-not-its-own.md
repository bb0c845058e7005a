# A653. Pruning deletes files that are not the archive's, such as a backup

**Open.**
