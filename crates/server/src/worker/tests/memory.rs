//! Ways past a worker's memory limit.

use super::*;

const LIMIT_BYTES: usize = 4 << 20;
/// More than the write that crosses the limit and the reserve for refusals may take.
const SLACK_BYTES: usize = 6 << 20;

#[test]
#[should_panic(expected = "open bug E14:")]
fn uncommitted_work_counts_toward_the_memory_limit() {
    let mut rig = Rig::serving(Tuning::default().max_uncommitted_bytes);
    rig.has_token = false;
    rig.worker.limit_memory(Some(LIMIT_BYTES));
    let set = format!("set parcel {}", "x".repeat(1 << 20));
    assert!(rig.ask(1, &set).is_some());
    (2..20).for_each(|number| _ = rig.ask(number, &set));
    let shard = rig.worker.shards.get(SHARD).unwrap();
    let bytes = shard.memory_bytes() + shard.uncommitted_bytes();
    assert!(bytes < LIMIT_BYTES + SLACK_BYTES, "open bug E14: the shard holds {bytes} bytes");
}

#[test]
#[should_panic(expected = "open bug E15:")]
fn a_client_that_keeps_changing_its_id_is_held_to_the_memory_limit() {
    let bytes_with_ids = |ids: u64| {
        let mut rig = Rig::serving(usize::MAX);
        rig.has_token = false;
        rig.worker.limit_memory(Some(LIMIT_BYTES));
        rig.ask(1, "setrange parcel 65535 x");
        for number in 2..300 {
            rig.visitor = rig.worker.links().accept();
            rig.worker.handle_event(Now::default(), Event::Accepted(rig.visitor, Trust::Client));
            let client = ClientId((number % ids).into());
            rig.tell(rig.visitor, Message::Hello { client, cluster: None });
            // This is a write, so its reply stays in a receipt.
            rig.ask(number, "getex parcel");
        }
        rig.worker.shards.get(SHARD).unwrap().memory_bytes()
    };
    assert!(bytes_with_ids(1) < LIMIT_BYTES);
    let bytes = bytes_with_ids(300);
    assert!(bytes < LIMIT_BYTES + SLACK_BYTES, "open bug E15: the shard holds {bytes} bytes");
}
