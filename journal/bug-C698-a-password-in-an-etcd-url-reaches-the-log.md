# C698. A password in an etcd URL reaches the log, `status` and the page

**Fixed.** An independent tester of passwords, users and TLS found it.

**How it showed.** `http://root:PASSWORD@host` was accepted, and then printed whole in the log, `status` and the page.

**Cause.** `parse_url` let a user and password through, and errors quote a member's URL.

**Fix.** A URL with `@`, `?` or `#` is refused, and no URL that is refused is quoted.

**Cost.** None: etcd never took such a URL. **Test.** `no_slip_is_refused_in_words_that_hold_its_secret`.
