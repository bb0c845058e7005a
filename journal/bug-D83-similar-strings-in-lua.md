# D83. Lua is slow with many similar strings

A list held JSON values of 1 KB that differed only in an id. A script read 10,000 of them in 0.3 s, and was refused as too much work at 14,000. Valkey read 60,000 in 0.6 s.
The refusal undoes the script, so nothing is lost.

**Cause.** Lua 5.1 keeps one copy of each string, and hashes at most 32 of a string's bytes to find it. Strings of one length that agree in those bytes share a chain, and each new one is compared with all of them.

**Fix.** Lua is built to hash every byte ([363](363-patching-lua.md)). It costs a pass over each new string.

**Test.** `long_strings_that_differ_in_a_few_bytes_have_different_hashes`.
