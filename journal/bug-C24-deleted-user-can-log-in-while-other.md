# C24. A deleted user can log in while others are being edited

The independent check of users, Lua and other guards found it on 3dcb6e1e.

**How it shows.** A deleted user can still log in and write at the workers' ports, for as long as other users are being added.

Promise: all of a node's ports follow a change within a second, and a deleted user's connections close.

Trigger: ACL DELUSER while a script adds or changes other users, more than five times a second. Here it adds ten a second.

**Cause.** `Readings` (node/src/access.rs) takes a change only once two readings 200 ms apart are equal. A file that keeps changing is never taken, though each version was renamed into place whole. Only the process that got the command follows.

**Fix.** An edit is answered once every process has it. A file that something else keeps changing is read ever sooner, until two readings agree ([362](362-the-supervisor-follows-the-files.md)).

**Test.** `an_edit_is_answered_once_every_process_has_it`, `a_file_that_keeps_changing_is_still_followed_within_a_second`, and `C24_a_deleted_user_can_log_in_while_other_users_are_being_edited.py` in `tests/bugs/cases`.
