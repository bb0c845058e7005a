//! A subscriber on a gateway that cannot hear the cluster, or hears too much at once.

use tidemark_gateway::{ConnectionId, Port};

use crate::rig::Rig;

fn pass_ten_seconds(rig: &mut Rig, hears_worker: bool, hears_view: bool) {
    for _ in 0..100 {
        rig.pass_ms(100);
        if hears_worker {
            rig.answer_listener();
        }
        if hears_view {
            rig.confirm();
        }
    }
}

#[test]
fn a_subscriber_stays_connected_only_while_its_gateway_would_hear_a_message() {
    for (hears_worker, hears_view) in [(true, true), (false, true), (true, false)] {
        let rig = &mut Rig::new();
        let id = rig.connect_stock(Port::Fast);
        assert_eq!(rig.say(id, "SUBSCRIBE news"), "");
        rig.answer_listener();
        assert_eq!(rig.hear(id), "*3 $9 subscribe $4 news :1");
        pass_ten_seconds(rig, hears_worker, hears_view);
        assert_eq!(rig.gateway.is_finished(id), !(hears_worker && hears_view));
    }
}

#[test]
fn a_subscription_that_a_worker_has_not_heard_of_is_never_confirmed() {
    let rig = &mut Rig::new();
    let id = rig.connect_stock(Port::Fast);
    rig.send(id, "SUBSCRIBE news; PING");
    pass_ten_seconds(rig, false, true);
    assert!(rig.hear(id).is_empty() && rig.gateway.is_finished(id));
}

fn subscriber(rig: &mut Rig, channel: &str) -> ConnectionId {
    let id = rig.connect_stock(Port::Fast);
    rig.send(id, &format!("SUBSCRIBE {channel}"));
    rig.settle();
    rig.answer_listener();
    assert!(rig.hear(id).contains("subscribe"));
    id
}

#[test]
fn a_burst_for_many_subscribers_takes_many_turns_and_arrives_whole() {
    let rig = &mut Rig::new();
    let subscribers: Vec<_> = (0..50).map(|_| subscriber(rig, "news")).collect();
    let payloads: Vec<_> = (0..1000).map(|number| format!("{number:01000}")).collect();
    (0..).zip(&payloads).for_each(|(after, it)| rig.hand_message(after, "news", it.clone()));
    let all: Vec<_> =
        payloads.iter().map(|it| format!("*3 $7 message $4 news $1000 {it}")).collect();
    let all = all.join(" ");
    rig.turn();
    assert!((1..all.len() / 2).contains(&rig.gateway.unsent(subscribers[0]).len()));
    assert!(subscribers.into_iter().all(|id| rig.hear(id) == all));
}

#[test]
fn one_large_message_takes_many_turns_and_reaches_once_those_who_were_subscribed() {
    let rig = &mut Rig::new();
    let mut subscribers: Vec<_> = (0..100).map(|_| subscriber(rig, "news")).collect();
    let (late, large) = (rig.connect_stock(Port::Fast), "x".repeat(1_000_000));
    rig.hand_message(0, "news", large.clone());
    rig.hand_message(1, "news", "next".into());
    rig.turn();
    let served = subscribers.iter().filter(|&&id| !rig.gateway.unsent(id).is_empty()).count();
    assert!((1..50).contains(&served), "{served} were served in one turn");
    for gone in [subscribers.remove(99), subscribers.remove(0)] {
        rig.gateway.handle_reset(gone);
        rig.remove(gone);
    }
    rig.send(late, "SUBSCRIBE news");
    let both = format!("*3 $7 message $4 news $1000000 {large} *3 $7 message $4 news $4 next");
    assert!(subscribers.into_iter().all(|id| rig.hear(id) == both));
    rig.answer_listener();
    assert_eq!(rig.hear(late), "*3 $9 subscribe $4 news :1");
}

#[test]
fn a_thread_that_is_too_far_behind_with_its_messages_disconnects_its_subscribers() {
    let rig = &mut Rig::new();
    let (busy, quiet) = (subscriber(rig, "news"), subscriber(rig, "rare"));
    (0..300).for_each(|after| rig.hand_message(after, "news", "x".repeat(1 << 20)));
    rig.hand_message(300, "rare", "last".into());
    for id in [busy, quiet] {
        assert!(!rig.hear(id).contains("last") && rig.gateway.is_finished(id));
    }
}

#[test]
fn the_last_unsubscribe_is_answered_in_time_though_a_worker_is_silent() {
    let mut rig = Rig::new();
    let id = rig.connect();
    rig.send(id, "SUBSCRIBE c");
    rig.answer_listener();
    rig.hear(id);
    assert_eq!(rig.say(id, "UNSUBSCRIBE; PING"), "");
    rig.pass_ms(super::rig::OP_TIMEOUT_MS);
    assert_eq!(rig.hear(id), "*3 $11 unsubscribe $1 c :0 +PONG");
}
