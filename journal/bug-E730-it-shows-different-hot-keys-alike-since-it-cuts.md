# E730. The web page shows different hot keys alike

**Open.** An independent tester of the page found it in 0.4.0. No fix has been tried yet.

- **How it shows.** Different hot keys look alike, since long names are cut with no mark and spaces are folded. An idle cluster seems to have data at risk.
- **Cause.** The names are shown as flowing text, and an open version is drawn whether or not it holds anything.
- **Likely fix.** Mark a cut, keep spaces, and draw only used versions.
- **Work-round.** Use `HOTKEYS`.
- **Test.** `a_hot_key_is_shown_with_all_its_spaces`, which is expected to fail.
