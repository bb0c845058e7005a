# D673. One silent connection ends a restore

**Open.**
