# E727. The page is plain green while the archive is broken. It calls a paused archiver a paused node

**Open.**
