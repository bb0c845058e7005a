# E689. `archive = "~/a"` makes a directory named `~`

**Fixed.** An independent tester found it.

**How it showed.** `archive = "~/a"` made a directory named `~` beside the config.

**Cause.** Only a shell expands `~`.

**Fix.** A path that begins with `~` or `$` is refused, in a config and in every argument. Expanding it would give the service and the operator different directories.

**Cost.** A directory that really has such a name is written `./~`. **Test.** `a_path_that_only_a_shell_would_expand_is_refused`.
