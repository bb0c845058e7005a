# D700. One `ACL SETUSER` writes a file that no node can read

**Fixed.** An independent tester of passwords, users and TLS found it.

**How it showed.** A key pattern with a zero byte got `OK`. No user could then be deleted, and the node did not start again.

**Cause.** A rule could hold a byte that the reader of text files refuses, and nothing read the text back.

**Fix.** Such a rule is refused. An edit is saved only if its text parses to the same users, and passes the checks of a start.

**Cost.** Two more parses for each edit. **Test.** `no_name_or_rule_becomes_more_words_in_the_file`.
