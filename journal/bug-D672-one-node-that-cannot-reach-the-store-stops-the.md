# D672. One node that cannot reach the store holds up the whole archive

**Fixed.** An independent tester of the archive found it on dc9f5496.

**How it showed.** One node's requests to S3 went unanswered, and the whole archive fell ever further behind.

**Cause.** The owner was always asked first, and waited for.

**Fix.** What a node has not stored in three seconds is asked of another copy too, and the first answer counts. A node that is late, or has failed within a minute, is asked last.

**Cost.** On a slow link, free copies may upload the same blocks.

**Test.** `a_node_that_never_answers_holds_up_no_cut_that_another_has` in `crates/archive/src/writer/tests.rs`.
