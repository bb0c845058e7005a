//! Telling whether two records are of one history, after a snapshot, a rewind or a copy.

use tidemark_proto::{Answer, Join, Kept, Verdict};

use crate::record::Record;
use crate::rewind::Rewound;
use crate::{CoordinatorConfig, wrong_disk};

/// A rewind leaps only past what its own machine has seen, so a witness's record may be `newer` still.
pub(super) fn check_rewinds(found: &Record, newer: &Record) -> Result<(), String> {
    if found.lineage.rewinds.iter().all(|id| newer.lineage.rewinds.contains(id)) {
        return Ok(());
    }
    Err("the coordinator's store has been rewound, but it is an old copy that was rewound once \
         before. Stop every node, and run `tidemark rewind` again"
        .to_owned())
}

/// Whether a node's record that seems older than `draft` is not from its past.
pub(super) fn has_parted(kept: &Kept, draft: &Record) -> bool {
    draft.marking.edition().refutes(&kept.edition)
        && Record::decode_kept(kept)
            .is_ok_and(|theirs| theirs.has_parted_from(&draft.lineage, &draft.view.eras))
}

/// Whether `draft` has been rewound, and has made progress since, with no trace of it in this record.
pub(super) fn has_missed_a_rewind(kept: &Kept, draft: &Record) -> bool {
    let (Some(rewind), own) = (draft.lineage.rewinds.last(), &draft.view) else { return false };
    draft.marking.edition().refutes(&kept.edition)
        && Record::decode_kept(kept).is_ok_and(|Record { view, lineage, .. }| {
            !lineage.rewinds.contains(rewind)
                && own.eras.have_parted_from(&own.frontier, &view.eras)
        })
}

pub(super) fn has_outlived(kept: &Kept, rewound: &Rewound) -> bool {
    Record::decode_kept(kept).is_ok_and(|record| rewound.is_outlived_by(&record))
}

pub(super) fn is_here(config: &CoordinatorConfig, record: &Record) -> bool {
    config.site.elsewhere(config.node, &record.view.layout).is_none()
}

/// Whether a copied disk speaks for its node, when there is no store to judge it by. It does if the
/// whole cluster is a copy, as the coordinator's own disk or the record that it reports may show.
pub(super) fn is_of_this_copy(config: &CoordinatorConfig, join: &Join, verdict: &Verdict) -> bool {
    let Answer::Report { record: Some(kept), .. } = &verdict.answer else { return false };
    config.site.is_copy
        || Record::decode_kept(kept).is_ok_and(|record| {
            is_here(config, &record) && wrong_disk::rivals(&record.view.layout, join).count() == 0
        })
}
