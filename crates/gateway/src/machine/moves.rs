//! What a hosted gateway's clients must be told when shards, or the oldest master's role, leave its worker.

use tidemark_client_core::Core;
use tidemark_command::TopicKind;

use super::Gateway;
use crate::thread::Tag;

impl Gateway {
    #[inline]
    pub(super) fn follow_moves(&mut self, core: &Core<Tag>) {
        let (Some(home), Some(view)) = (&mut self.home, core.view()) else { return };
        let news = home.follow(view);
        if news.has_lost_shards {
            let all = self.topics.all().filter(|(topic, _)| topic.kind == TopicKind::ShardChannel);
            let ended = all.filter(|(topic, _)| home.has_lost_key(view, &topic.name));
            for (topic, id) in ended.map(|(topic, id)| (topic.clone(), id)).collect::<Vec<_>>() {
                if !self.slot(id).connection.conversation.keeps_sharded_subscriptions() {
                    self.topics.remove(id, &topic);
                    self.slot(id).connection.conversation.end_sharded_subscription(&topic.name);
                    self.wake(id);
                }
            }
        }
        if news.has_new_rank {
            // Two workers cannot agree on the last expiry that the former oldest master passes on.
            let told = self.topics.all().filter(|(topic, _)| topic.hears_expiries());
            told.map(|(_, id)| id)
                .collect::<Vec<_>>()
                .into_iter()
                .for_each(|id| self.end_subscriber(id));
        }
    }
}
