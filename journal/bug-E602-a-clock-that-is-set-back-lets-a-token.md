# E602. A clock that is set back lets a token lose more than a second

**Open.**
