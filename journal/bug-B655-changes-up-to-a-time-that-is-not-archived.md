# B655. `changes --to` gives part of its span

**Fixed.** An independent tester who followed other systems' public reports found it on dc9f5496.

**How it showed.** Two adjoining reports had 2 of 60 confirmed sales, and both exited with 0.

**Cause.** The end of the index was taken for the end of the span.

**Fix.** `Index::await_time` waits while cuts come, and otherwise fails. `changes --to` and `restore --at` both ask it before they do anything.

**Cost.** A time after a stopped cluster's last cut is now refused.

**Test.** `changes_begin_and_end_where_asked_and_never_pass_a_gap` in `crates/archive/tests/reading.rs`.
