//! A subscriber on a gateway that cannot hear the cluster.

use tidemark_gateway::Port;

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
