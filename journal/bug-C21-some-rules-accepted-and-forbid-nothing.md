# C21. Some ACL rules are accepted, and forbid nothing

The independent check of users, Lua and other guards found it on 3dcb6e1e.

**How it shows.** Some rules are accepted, and then do not forbid what they name: with `-select|2`, `SELECT 02` opens database 2.

Promise: P86, a named user can do only what its rules allow. Each rule works as in Redis, and a mistake is refused.

Trigger: `-select|2`, a misspelt subcommand such as `-acl|setusr`, `-session`, or `-@transaction`. Valkey refuses the first two rules.

**Cause.** In gateway/src/users/rules.rs, `add_command_rule` takes any word after the `|`, and `may_run` compares it with the first argument as text. `admit` (gateway/src/access.rs) checks neither SESSION itself nor its TRANSACTION and CHAIN.

**Fix.** A rule is enforced or refused ([361](361-rules-that-hold.md)).

**Test.** `a_rule_is_refused_or_forbids_what_it_names`, and `C21_some_rules_are_accepted_and_forbid_nothing.py` in `tests/bugs/cases`.
