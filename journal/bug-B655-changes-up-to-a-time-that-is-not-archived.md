# B655. `changes --to` gives part of its span

**Open.**
