//! Whose turn it is, among blocked commands.

use tidemark_proto::{BlockingHead, Intent, WaiterId};

use super::*;

fn at_ms(ms: u64) -> Now {
    Now { time: Time(ms * 1_000_000), ..Now::default() }
}

/// A gateway's thread, with one waiter.
struct Consumer {
    link: Link,
    line: &'static str,
    looks: u64,
}

impl Consumer {
    fn new(rig: &mut Rig, client: u128, line: &'static str) -> Consumer {
        let link = rig.worker.links().accept();
        rig.worker.handle_event(Now::default(), Event::Accepted(link, Trust::Peer));
        rig.tell(link, ClientToWorker::Hello { client: ClientId(client), cluster: None });
        Consumer { link, line, looks: 0 }
    }

    fn blocked_in(rig: &mut Rig, client: u128, line: &'static str) -> Consumer {
        let mut consumer = Consumer::new(rig, client, line);
        assert_eq!(consumer.look(rig, 0, Intent::Wait), None);
        consumer
    }

    /// `None` if it stays blocked.
    fn look(&mut self, rig: &mut Rig, ms: u64, intent: Intent) -> Option<Reply> {
        self.looks += 1;
        rig.has_token = false;
        let (plain, mut bytes) = (rig.request(self.looks, self.line), Vec::new());
        let Some(Ok(Frame::Request(request))) = Frames(&plain).next() else { unreachable!() };
        let head = BlockingHead { waiter: WaiterId(1), intent }.to_bytes();
        Request { commands: &[&head, request.commands].concat(), ..request }.encode(&mut bytes);
        rig.worker.handle_event(at_ms(ms), Event::Received(self.link, bytes.into()));
        let heard = std::mem::take(rig.worker.links().out(self.link));
        Frames(&heard).find_map(|frame| match frame {
            Ok(Frame::Reply(reply)) => Some(Reply::decode(reply.body).ok()?.0),
            _ => None,
        })
    }

    fn is_woken(&self, rig: &mut Rig) -> bool {
        !rig.worker.links().out(self.link).is_empty()
    }
}

fn popped(key: &str, element: &str) -> Option<Reply> {
    Some(Reply::Array(vec![Reply::Bulk(key.into()), Reply::Bulk(element.into())]))
}

#[test]
fn a_waiter_that_is_first_at_one_key_passes_nobody_at_another() {
    let rig = &mut Rig::serving(usize::MAX);
    let mut first = Consumer::blocked_in(rig, 2, "blpop {q}high 0");
    let mut second = Consumer::blocked_in(rig, 3, "blpop {q}high {q}low 0");
    rig.ask(1, "rpush {q}high urgent;rpush {q}low routine");
    rig.worker.tick(at_ms(0));
    assert_eq!(second.look(rig, 0, Intent::Wait), None);
    rig.worker.tick(at_ms(0));
    assert!(first.is_woken(rig) && !second.is_woken(rig));
    assert_eq!(first.look(rig, 0, Intent::Wait), popped("{q}high", "urgent"));
    rig.worker.tick(at_ms(0));
    assert!(second.is_woken(rig));
    assert_eq!(second.look(rig, 0, Intent::Wait), popped("{q}low", "routine"));
}

#[test]
fn a_pop_whose_time_is_up_waits_out_all_silent_links_at_once() {
    let rig = &mut Rig::serving(usize::MAX);
    (2..10).for_each(|client| _ = Consumer::blocked_in(rig, client, "blpop q 0"));
    let mut last = Consumer::blocked_in(rig, 10, "blpop q 0.01");
    rig.ask(1, "rpush q job");
    rig.worker.tick(at_ms(0));
    assert_eq!(last.look(rig, 10, Intent::Finish), None);
    rig.worker.tick(at_ms(250));
    assert_eq!(last.look(rig, 260, Intent::Finish), None);
    rig.worker.tick(at_ms(500));
    assert_eq!(last.look(rig, 510, Intent::Finish), popped("q", "job"));
}

#[test]
fn a_waiter_that_finds_no_room_is_refused_and_large_ones_keep_out_no_small_one() {
    let rig = &mut Rig::serving(1 << 30);
    let keys: String = (0..500).map(|number| format!("{{q}}{number} ")).collect();
    let many = &*format!("blpop {keys}0").leak();
    let mut large = [2, 3].map(|client| Consumer::blocked_in(rig, client, many));
    let refusal = Consumer::new(rig, 4, many).look(rig, 0, Intent::Wait);
    assert!(
        matches!(&refusal, Some(Reply::Error(it)) if it.contains("too many keys")),
        "{refusal:?}"
    );
    assert_eq!(large[0].look(rig, 0, Intent::Wait), None);

    let small = Consumer::blocked_in(rig, 5, "blpop jobs 0");
    rig.ask(1, "rpush jobs a");
    rig.worker.tick(at_ms(0));
    assert!(small.is_woken(rig));
}
