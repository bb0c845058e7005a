# E702. No file of users that Valkey has saved can be read

**Fixed.** An independent tester of passwords, users and TLS found it.

**How it showed.** Every file of `ACL SAVE` has a line for `default`, which stopped the node. So did twelve of Valkey's categories, and `-debug`.

**Cause.** Only a named user's line had been tried.

**Fix.** A line for `default` is accepted if it sets no limit and admits the cluster's password. Otherwise the error says to delete it, since it would seem to guard something. All of Valkey 9.1's categories exist, and a rule may name a command that only Valkey has. `db=`, `%W~` and selectors are still refused, since they cannot be enforced.

**Cost.** A line with the old password must be deleted when the password is changed. **Test.** `a_line_for_default_is_taken_only_if_it_promises_no_limit`, `a_line_that_valkey_has_saved_is_read_unless_it_limits_the_databases` and `every_data_command_is_listed_as_fast_or_slow_and_none_as_absent`.
