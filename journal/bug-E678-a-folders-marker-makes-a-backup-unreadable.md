# E678. A folder's marker makes a sound backup unreadable

**Open.**
