//! Adopting a view: from the disk, from another peer or from a decision.

use super::Membership;
use crate::Notice;
use crate::lead::Lead;
use crate::tree::Delegate;
use crate::view_log::Recovered;
use crate::voter::Voter;
use alloc::{format, string::String, sync::Arc};
use selvedge_types::net::Sender;
use selvedge_types::{Bytes, Cx, Event, Time};
use selvedge_view::{Followed, Planner, View};

impl Membership {
    pub(super) fn on_recovered(&mut self, cx: &mut Cx, recovered: Recovered) {
        self.begin_greeting(cx);
        self.clocks = recovered.clocks;
        self.clocks.run_until(cx.now, cx.now);
        let Some(view) = recovered.view else {
            return match self.presence.identity.seeds.is_empty() {
                true => cx.warn(format!("{}. It has no seed", super::AWAITS_VIEW)),
                false => cx.info(super::AWAITS_VIEW.into()),
            };
        };
        self.follower.start_from(view.clone());
        self.follower.set_history(self.history());
        self.adopt(cx, view.clone(), true);
        self.adopted_at = None;
        self.view
            .iter()
            .filter_map(|it| self.presence.wait_for_rights(it))
            .for_each(|it| cx.warn(it));
        if !self.is_halted {
            self.follower.serve_first_view(cx);
        }
        if let Some((_, acceptor)) = recovered.vote.filter(|vote| vote.0 == self.next_version()) {
            self.voter = Voter::resume(acceptor);
        }
    }

    pub(super) fn disagree(&mut self, cx: &mut Cx, mut cause: String) {
        if self.view.as_ref().is_some_and(|view| view.roster_len() == 1) {
            cause += ". If the fabric has grown, this folder is an old copy that has acted alone \
                since, and the fabric has none of that: start the peer on an empty folder";
        }
        self.halt(cx, format!("this peer stops serving, as it disagrees with the fabric: {cause}"));
    }

    /// Adopts the follower's new views.
    pub(super) fn follow(&mut self, cx: &mut Cx) {
        while let Some(followed) = self.follower.poll().filter(|_| !self.is_halted) {
            match followed {
                // Its roles' logs may outrank the fabric's, so it must not join as a stale holder.
                Followed::View { view, .. }
                    if self.view.as_ref().is_some_and(|own| own.is_fork_of(&view)) =>
                {
                    self.disagree(cx, format!("view {} has another past", view.version()));
                }
                Followed::View { view, change } => {
                    let skipped = change.is_none();
                    self.view_log.lineage.history = self.follower.history();
                    if !self.presence.is_closing() {
                        self.view_log.record_view(cx, &view, change);
                    }
                    self.adopt(cx, view, skipped);
                }
                Followed::Diverged(cause) => match self.strangers.crossing {
                    Some((address, sender)) if self.has_grown() => {
                        self.on_fork(cx, address, sender)
                    }
                    _ => self.disagree(cx, cause),
                },
                Followed::Foreign { from, .. } => {
                    cx.warn(format!("the process at {from:?} belongs to another fabric"));
                }
            }
        }
    }

    /// Adopts the encoded change that was chosen for the next version.
    pub(super) fn learn(&mut self, cx: &mut Cx, encoded: Bytes) {
        self.follower.adopt(cx, encoded);
        self.follow(cx);
    }

    fn adopt(&mut self, cx: &mut Cx, view: Arc<View>, skipped: bool) {
        assert!(self.view.is_none() || view.version() > self.version(), "views only go forward");
        assert!(skipped || view.version() == self.next_version(), "a change makes the next view");
        self.review_rights(&view);
        self.strangers.on_view();
        if let Err(cause) = self.presence.on_view(&view, &mut self.notices) {
            return self.halt(cx, cause);
        }
        self.addresses.on_view(self.view.as_deref(), &view);
        let was_stuck = self.missing_voters(cx.now).next().is_some();
        self.pending.on_view(cx.now, self.view.as_deref().filter(|_| !skipped), &view, was_stuck);
        let me = self.me();
        if me.is_some() {
            self.view_log.on_listed();
        }
        let was_absent = view.shows_absence(me, self.version());
        if was_absent {
            self.waking.on_absence(cx.now);
            self.pending.forget_orders();
        }
        cx.sender = view.sent_in(self.history(), Sender { peer: me, ..cx.sender });
        cx.emit(Event::ViewAdopted { version: view.version(), digest: view.digest() });
        (self.view, self.adopted_at, self.work_at) = (Some(view.clone()), Some(cx.now), Time(0));
        (self.voter, self.delegate, self.lead) =
            (Voter::default(), Delegate::default(), Lead::default());
        self.help_until = Time(0);
        self.greeters.clear();
        self.proposer_client.on_view();
        self.duplicate_checks.tidy(cx.now, &self.tuning);
        // Others have decided without this process, so it may have been the one that was cut off.
        if was_absent || !self.presence.was_admitted {
            self.duplicate_checks.forget_silences();
        }
        self.clocks.on_view(cx.now, &view);
        if me.is_none() || view.proposer() != me {
            (self.planner, self.plan_after) = (None, None);
        } else {
            let planner = self.planner.get_or_insert_with(|| {
                self.pending.refresh_all();
                Planner::new(self.tuning.view).with_clocks(self.clocks.clone())
            });
            planner.on_view(cx.now, &view);
        }
        self.ask_for_needs(cx);
        self.ask_for_skip(cx);
        self.list_reach(cx);
        self.detector.on_view(cx, view.clone(), me);
        if self.presence.is_released(&view) {
            self.on_released(cx, &view);
        }
        self.notices.push_back(Notice::View { view, skipped });
    }
}
