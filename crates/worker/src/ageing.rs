//! Tells each shard the time by which its orders' names and its loans age.

use tidemark_dpr::{Now, Time};
use tidemark_proto::Date;

use crate::context::Context;

#[derive(Default)]
pub(crate) struct Ageing {
    /// The view's uptime, and when that was first seen. An idle leader announces it only once a minute.
    announced: Option<(Date, Time)>,
}

impl Ageing {
    pub fn review(&mut self, cx: &mut Context, now: Now) {
        let Some(view) = &cx.view else { return };
        self.announced.take_if(|(date, _)| *date != view.uptime.now);
        let (_, seen_at) = *self.announced.get_or_insert((view.uptime.now, now.time));
        let since = (now.time - seen_at).min(view.settings.uptime_lead());
        let (uptime, is_open) = (view.uptime.time() - Time(0) + since, cx.is_open_for_work());
        for shard in cx.shards.iter_mut() {
            *shard.store.uptime() = Some(uptime);
            if is_open {
                shard.return_loans(now, view);
            }
        }
    }
}
