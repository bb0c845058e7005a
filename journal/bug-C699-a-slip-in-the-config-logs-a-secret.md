# C699. A slip in the config logs a secret

**Open.**
