# D670. A bucket's expiry rule stops the archive for good

**Open.**
