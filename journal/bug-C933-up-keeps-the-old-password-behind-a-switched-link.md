# C933. `up` keeps the old password behind a link that is switched

**Fixed.** An independent tester of users on several nodes found it, before any release had it.

**How it showed.** The files of the password and users lay behind a link inside the cluster's directory. After that was switched to a new version, the old password and a removed user still logged in.

**Cause.** The fix of [C693](bug-C693-a-copy-of-a-cluster-edits-the-originals-users.md) resolved every link in a file's directory before it remembered the path.

**Fix.** Only the part of the path that names the cluster's directory is resolved. That holds for TLS files too.

**Cost.** None. **Test.** `a_file_in_the_directory_is_remembered_through_its_links`.
