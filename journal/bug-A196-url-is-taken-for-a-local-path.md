# A196. `backup s3://…` succeeds, and writes a local directory named `s3:`

An independent check found it on 17b4b48b.

- **Promise:** a backup that succeeds is where its operator asked for it. This one dies with its machine.
- **Cause:** to the file system, a URL is a relative path. `up --dir` and a config's `dir` had the same fault.

**Fix.** `cli/src/paths.rs` walks every subcommand, and makes each argument that takes a path refuse `scheme://`. So a later argument needs no care. `Config::load` does the same for each path in a config.

A later check found that `s3:/bucket`, `s3:bucket` and an ARN still passed for directories. The place of a backup or an archive now refuses those too.

**Cost.** A directory that really has such a name is reached as `./s3:/bucket`.

**Test.** This bug's case, and `another_spelling_of_a_bucket_is_not_taken_for_a_directory`.
