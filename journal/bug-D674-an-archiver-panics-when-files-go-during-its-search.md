# D674. The archiver panics if files go during its search

**Open.**
