# D669. No upload may take 30 s, so one burst stops the archive for good, and a backup fails

**Open.**
