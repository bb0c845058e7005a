# C694. A token opens a database that its user may not select

**Open.**
