//! Gives each message from a node, an operator or another coordinator to the role that is being played.

use tidemark_dpr::probe::planted;
use tidemark_dpr::{Now, Time};
use tidemark_proto::{
    CoordinatorToCoordinator, CoordinatorToNode, CoordinatorToOperator, Encoded, Link, NameDigest,
    NamedQuestion, NodeToCoordinator, OperatorToCoordinator, Probe, Risk, SavedReports,
};

use crate::{Coordinator, Role, wrong_disk};

impl Coordinator {
    pub(super) fn handle_message(&mut self, now: Now, link: Link, message: Encoded<'_>) {
        if let Some(message) = message.decode() {
            self.handle_node(now, link, message);
        } else if let Some(message) = message.decode() {
            self.handle_colleague(now.time, message);
        } else if let Some(message) = message.decode() {
            self.handle_operator(now.time, link, message);
        } else if let Some(NamedQuestion(name, message)) = message.decode()
            && name == NameDigest::of(&self.config.site.cluster_name)
        {
            self.handle_operator(now.time, link, message);
        } else if let Some(probe) = message.decode::<Probe>() {
            self.links.send(link, &probe);
        } else {
            self.close(link);
        }
    }

    fn handle_saved_reports(&mut self, saved: SavedReports) {
        let mut local = self.newest_links.iter().filter(|(it, _)| it.node == self.config.node);
        let keeper = local.find(|&(worker, link)| {
            matches!(self.visitors.get(link), Some(Some(join)) if join.worker == *worker)
        });
        let keeper = keeper.map(|(_, &link)| link);
        let news = self.exchange.handle_reports(saved, keeper, &mut self.links);
        if let (Some(saved), Role::Leader(leader)) = (news, &mut self.role) {
            leader.handle_saved_reports(saved);
        }
    }

    fn handle_node(&mut self, both_clocks: Now, link: Link, message: NodeToCoordinator) {
        let (now, cluster) = (both_clocks.time, self.cluster());
        match (message, &mut self.role) {
            (NodeToCoordinator::Alive(_), _) if planted("ignore the heartbeat") => {}
            (NodeToCoordinator::Alive(worker), _) => {
                self.signs.insert(worker, now);
                self.colleagues.add_listener(link, cluster, &mut self.links);
            }
            (NodeToCoordinator::Freeing(worker), Role::Leader(leader)) => {
                leader.handle_freeing(now, worker)
            }
            // It is repeated, so a new leader soon hears it.
            (NodeToCoordinator::Freeing(_), _) => self.ask_workers_to_stay(now),
            (NodeToCoordinator::Late(worker, lateness), Role::Leader(leader)) => {
                leader.handle_lateness(now, worker, lateness)
            }
            (NodeToCoordinator::ProbeLost(worker), Role::Leader(leader)) => {
                leader.handle_probe_lost(worker)
            }
            (NodeToCoordinator::ProbeLost(worker), Role::Standby(_)) => {
                self.lost_probes.insert(worker.node, now);
            }
            (NodeToCoordinator::RoundTrip(took), Role::Leader(leader)) => {
                leader.handle_round_trip(now, link, took, &mut self.links)
            }
            (NodeToCoordinator::Late(..) | NodeToCoordinator::RoundTrip(_), Role::Standby(_)) => {}
            (NodeToCoordinator::Ping(sent), _) => {
                self.links.send(link, &CoordinatorToNode::Echo(sent, self.config.settings.lease))
            }
            (NodeToCoordinator::Join(join), _) => {
                if let Some(reason) = wrong_disk::other_name(&self.config.site.cluster_name, &join)
                {
                    return self.links.send(link, &CoordinatorToNode::Foreign(reason));
                }
                let worker = join.worker;
                self.visitors.insert(link, Some(join.clone()));
                self.newest_links.insert(worker, link);
                self.questioned.remove(&link);
                self.welcome(now, link, join);
                if self.visitors.get(&link).is_some_and(Option::is_some) {
                    self.signs.insert(worker, now);
                    self.colleagues.add_listener(link, cluster, &mut self.links);
                }
            }
            (NodeToCoordinator::ProgressReport(progress_report), Role::Leader(leader)) => {
                if let Some(Some(join)) = self.visitors.get(&link) {
                    self.signs.insert(join.worker, now);
                    leader.handle_progress_report(
                        now,
                        link,
                        join.worker,
                        progress_report,
                        &mut self.links,
                    );
                }
            }
            (NodeToCoordinator::AskToDelete(asked), Role::Leader(leader)) => {
                if let Some(Some(join)) = self.visitors.get(&link) {
                    let allowed = leader.allow_deletions(now, join, asked);
                    self.links.send(link, &CoordinatorToNode::MayDelete(allowed));
                }
            }
            (NodeToCoordinator::Verdict(verdict), _) => self.handle_verdict(now, link, verdict),
            (NodeToCoordinator::LogChecked(check, outcome), _) => {
                if let Some(Some(join)) = self.visitors.get(&link) {
                    self.log_checks.handle_answer(join.worker.node, check, outcome);
                }
            }
            (NodeToCoordinator::Detour(detour), Role::Standby(_)) => {
                self.colleagues.tell(
                    now,
                    &CoordinatorToCoordinator::Detoured(detour),
                    &mut self.links,
                );
            }
            (NodeToCoordinator::Detour(detour), Role::Leader(leader)) => {
                leader.handle_detour(now, detour);
            }
            (NodeToCoordinator::LastReports(last), role) => {
                if let Role::Leader(leader) = role {
                    leader.handle_last_reports(now, &last);
                }
                self.handle_saved_reports(SavedReports { last: last.clone(), is_final: true });
                let workers =
                    self.visitors.iter().filter_map(|(&link, it)| it.as_ref().map(|_| link));
                self.exchange.ask(now, last.detour.worldline, workers, &mut self.links);
                self.last_reports.insert(last.detour.worker, last);
                let others_agree = self.do_others_lack_a_leader(now);
                if self.may_fall_back() && self.fallback.handle_stop(now, others_agree) {
                    self.ask_workers_to_stay(now);
                }
            }
            (NodeToCoordinator::SavedReports(saved), _) => self.handle_saved_reports(saved),
            (NodeToCoordinator::Leaderless, _) => {
                if let Some(Some(join)) = self.visitors.get(&link) {
                    self.leaderless.note_node(now, join.worker.node);
                }
            }
            (NodeToCoordinator::Granted(ago), _) => self.handle_grant_by_another(now, ago),
            (NodeToCoordinator::Survey(survey), _) => self.handle_survey(now, link, &survey),
            (NodeToCoordinator::HearsMore(node), Role::Leader(leader)) => {
                leader.handle_hears_more(now, node)
            }
            (NodeToCoordinator::RollCall(call), _) => self.handle_roll_call(now, link, &call),
            (NodeToCoordinator::RollAnswer(answer), Role::Leader(leader)) => {
                leader.handle_roll_answer(now, &answer)
            }
            (
                NodeToCoordinator::HearsMore(_) | NodeToCoordinator::RollAnswer(_),
                Role::Standby(_),
            ) => {}
            (NodeToCoordinator::RecordStreams(streams), Role::Leader(leader)) => {
                leader.handle_new_streams(streams);
            }
            (NodeToCoordinator::Offers(offers), Role::Leader(leader)) => {
                if let Some(Some(_)) = self.visitors.get(&link) {
                    leader.handle_offers(now, offers);
                }
            }
            (NodeToCoordinator::GetView, Role::Leader(leader)) => {
                leader.handle_get_view(link, &mut self.links);
            }
            // The rest are for a relay or a leader.
            (NodeToCoordinator::Via(_), _) | (_, Role::Standby(_)) => self.close(link),
        }
    }

    fn handle_colleague(&mut self, now: Time, message: CoordinatorToCoordinator) {
        let cluster = self.cluster();
        if let CoordinatorToCoordinator::Leading { cluster: of, .. }
        | CoordinatorToCoordinator::Leaderless(of, _)
        | CoordinatorToCoordinator::Claiming(of, ..)
        | CoordinatorToCoordinator::Resigning(of)
        | CoordinatorToCoordinator::MayFollow(of, _) = message
            && Some(of) != self.likely_cluster()
        {
            return;
        }
        match (message, &mut self.role) {
            (CoordinatorToCoordinator::Colleague { cluster: of, address, is_alone }, _) => {
                if Some(of) == cluster && self.config.is_store_shared {
                    self.colleagues.handle_introduction(now, of, address, &mut self.links);
                    self.note_colleagues_config(now, is_alone);
                }
            }
            (CoordinatorToCoordinator::Leading { lease, is_working, is_store_waived, .. }, _) => {
                self.handle_heartbeat(now, lease, is_working, is_store_waived)
            }
            (CoordinatorToCoordinator::Leaderless(_, node), _) => {
                self.leaderless.note_colleague(now, node)
            }
            (CoordinatorToCoordinator::Claiming(_, term, heard), _) => {
                self.handle_claim_notice(now, term, heard)
            }
            (CoordinatorToCoordinator::Detoured(_), Role::Standby(_))
            | (CoordinatorToCoordinator::Resigned(_), Role::Leader(_)) => {}
            (CoordinatorToCoordinator::Resigned(last), Role::Standby(standby)) => {
                standby.handle_resigned(now, last)
            }
            (CoordinatorToCoordinator::Resigning(of), Role::Standby(_)) => {
                self.offer_to_follow(now, of)
            }
            (CoordinatorToCoordinator::MayFollow(_, node), Role::Leader(leader)) => {
                leader.handle_may_follow(node)
            }
            (CoordinatorToCoordinator::Resigning(_), Role::Leader(_))
            | (CoordinatorToCoordinator::MayFollow(..), Role::Standby(_)) => {}
            (CoordinatorToCoordinator::Detoured(detour), Role::Leader(leader)) => {
                leader.handle_detour(now, detour);
            }
        }
    }

    fn handle_operator(&mut self, now: Time, link: Link, message: OperatorToCoordinator) {
        if matches!(message, OperatorToCoordinator::GetColleagues) {
            let answer = CoordinatorToOperator::Colleagues(self.colleagues.introduced());
            return self.links.send(link, &answer);
        }
        let hang = self.store_timing.hang(now).filter(|_| self.must_await_store());
        if let Role::Leader(leader) = &mut self.role {
            return match hang {
                Some(hang) => self.links.send(link, &CoordinatorToOperator::Refused(hang)),
                None => leader.handle_operator(now, link, message, &mut self.links),
            };
        }
        match (&message, &mut self.role) {
            (OperatorToCoordinator::Accept(Risk::NoEtcd), _) => self.fallback.accept_risk(now),
            (OperatorToCoordinator::GiveUp(commits), Role::Standby(standby)) => {
                standby.accept_lost_commits(now, commits.clone())
            }
            _ => {}
        }
        if matches!(message, OperatorToCoordinator::Found) {
            self.request_founding(now);
        }
        if let (OperatorToCoordinator::GetDispute, Role::Standby(standby)) = (message, &self.role)
            && let Some(dispute) = standby.dispute(&self.excuse(now, standby))
        {
            return self.links.send(link, &CoordinatorToOperator::Dispute(dispute));
        }
        self.send_excuse(now, link);
    }
}
