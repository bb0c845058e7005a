# C28. `import` takes passwords only in its arguments

An independent reading of the documents found it, as their [contradiction](590-contradictions.md) X6.

**How it showed.** The guide says that secrets appear in no argument, and then gives `--to rediss://:PASSWORD@HOST`. Any user of the machine can read that in the list of processes.
A source's password had no other way in at all.

**Fix.** `--source-password-file` and `--to-password-file` read them as the config's secrets are read. A URL with a password still works, as the earlier guide said it does.

**Test.** `C28_import_takes_passwords_only_in_its_arguments.py` in `tests/bugs/cases`.
