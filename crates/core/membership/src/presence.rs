//! This process's own place in the fabric, from asking to be admitted to stopping.

use crate::requests::ChangeRequest;
use crate::view_log::{Token, ViewLog};
use crate::{Identity, Notice, SoleRights};
use alloc::collections::{BTreeSet, VecDeque};
use alloc::{boxed::Box, format, string::String};
use selvedge_types::{Cx, Hash, Incarnation, PeerId, SmolStr, Time, TrustLevel};
use selvedge_view::{Claim, Member, MemberRequest, RULES, View};

/// A name counts once the members that resolve it to a start make a majority with that, or once so
/// many of other hosts do. Those of its own host share its resolver, and an image has them too.
const ENOUGH_VOUCHERS: usize = 8;

/// How far an orderly stop has come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ending {
    No,
    /// A view has been asked to show the stop, and is awaited until then.
    Asked(Time),
    /// [`Notice::MayStop`] has been given.
    Free,
    /// The journal's end is awaited until then.
    Closing(Time),
    Closed,
}

/// Who this process is.
pub(crate) struct Presence {
    pub identity: Identity,
    pub incarnation: Incarnation,
    pub token: Token,
    pub card: Option<selvedge_types::net::Card>,
    /// The member with this peer's name, whichever process the view lists for it.
    pub id: Option<PeerId>,
    /// Whether the view lists this very process.
    pub is_listed: bool,
    pub was_admitted: bool,
    /// Whether an operator's order begins a history with this folder, wherever it is.
    pub is_warranted: bool,
    /// Whether it has no vote anywhere, until a take-over gives it one.
    pub is_withheld: bool,
    /// The other members that have found its DNS name to lead to it.
    pub vouchers: BTreeSet<PeerId>,
    /// Whether a view has listed an earlier process of its peer.
    pub has_restarted: bool,
    /// Whether it has learnt that the fabric removed its peer.
    pub was_removed: bool,
    /// The last word on the disk, which holds however many views there are.
    pub is_stalled: bool,
    pub ending: Ending,
    /// Whether it has decided the next view, or voted on it.
    pub has_helped_decide: bool,
}

impl Presence {
    pub fn new(cx: &mut Cx, identity: Identity) -> Presence {
        let mut token = Token::default();
        cx.rng.fill(&mut token);
        Presence {
            identity,
            incarnation: Incarnation(cx.rng.u64()),
            token,
            card: None,
            id: None,
            is_listed: false,
            was_admitted: false,
            is_warranted: false,
            is_withheld: false,
            vouchers: BTreeSet::new(),
            has_restarted: false,
            was_removed: false,
            is_stalled: false,
            ending: Ending::No,
            has_helped_decide: false,
        }
    }

    pub fn me(&self) -> Option<PeerId> {
        self.id.filter(|_| self.is_listed)
    }

    /// The member with this peer's name.
    pub fn member<'a>(&self, view: &'a View) -> Option<&'a Member> {
        view.member(self.id?)
    }

    /// The same with its id, while it is on the roster and so may vote and propose.
    pub fn voter<'a>(&self, view: &'a View) -> Option<(PeerId, &'a Member)> {
        self.id.zip(self.member(view)).filter(|(_, it)| it.is_listed() && !self.is_stray(view))
    }

    /// Whether it has yet to be admitted, and another folder may vote where the view lists its peer.
    pub fn is_stray(&self, view: &View) -> bool {
        self.is_misplaced(view) || self.unconfirmed_name(view).is_some()
    }

    /// The name under which it would vote, while too few others have found that to lead to it.
    pub fn unconfirmed_name(&self, view: &View) -> Option<&SmolStr> {
        if self.was_admitted || self.is_warranted || self.is_withheld {
            return None;
        }
        let name = self.identity.foothold.own_name()?;
        let others = self.vouchers.iter().filter(|&&it| !self.shares_host(view, it));
        let is_short =
            self.vouchers.len() < view.roster_len() / 2 && others.count() < ENOUGH_VOUCHERS;
        (is_short && self.member(view)?.anchor.as_ref() == Some(name)).then_some(name)
    }

    pub fn shares_host(&self, view: &View, peer: PeerId) -> bool {
        self.id.is_some_and(|id| view.host_of(id) == view.host_of(peer))
    }

    /// What it says for its address on new links.
    pub fn claim(&self, view: Option<&View>, view_log: &ViewLog) -> Claim {
        let member = view.filter(|_| !self.was_admitted).and_then(|view| self.member(view));
        Claim {
            has_address: self.identity.foothold.has_address,
            was_admitted: self.was_admitted,
            heir_of: member.filter(|it| view_log.resumes(it)).and_then(|it| it.incarnation),
        }
    }

    /// Whether it is a stray by all that it can see for itself.
    pub fn is_misplaced(&self, view: &View) -> bool {
        self.is_withheld
            || !self.was_admitted
                && !self.is_warranted
                && self.member(view).is_some_and(|member| !self.identity.is_at(member))
    }

    /// What to tell people, if this peer is the whole roster and may decide nothing by itself.
    pub fn wait_for_rights(&self, view: &View) -> Option<String> {
        let SoleRights { may_act_alone, first_joiner } = &self.identity.sole;
        let is_waiting = view.roster_len() == 1 && self.voter(view).is_some() && !may_act_alone;
        let cause = "this peer's folder lists no other peer, and its credentials don't let it act \
            alone. If the fabric has grown since, it waits for a seed's word";
        is_waiting.then(|| match first_joiner {
            Some(name) => format!("{cause}. Otherwise start {name}, which is to join first"),
            None => format!(
                "{cause}. If it truly has one peer, run `issue --alone` for this host, with `--peers` \
                 one above this peer's number, copy the credentials here and start the peer again"
            ),
        })
    }

    /// Whether the journal takes no more records.
    pub fn is_closing(&self) -> bool {
        matches!(self.ending, Ending::Closing(_) | Ending::Closed)
    }

    /// Finds this peer in a new view. An error says why the process must exit.
    pub fn on_view(&mut self, view: &View, notices: &mut VecDeque<Notice>) -> Result<(), String> {
        let has_helped = core::mem::take(&mut self.has_helped_decide);
        let name = &self.identity.name;
        self.id = self.id.or_else(|| view.find(name));
        let member = self.member(view);
        let is_mine = member.is_some_and(|member| member.incarnation == Some(self.incarnation));
        self.is_listed = is_mine && member.is_some_and(|member| member.is_listed());
        if view.is_revoked(name) && !is_mine {
            return Err(self.removal());
        }
        self.was_removed |= view.is_revoked(name);
        let Some(member) = member else { return Ok(()) };
        self.has_restarted |= !is_mine && member.incarnation.is_some();
        // One that helped to decide its own removal stays until another has that view on disk.
        let stays = is_mine || has_helped && member.since == view.version();
        if !member.is_listed() && !stays {
            return Err(self.removal());
        }
        if self.was_admitted && !is_mine {
            let (version, address) = (member.admitted, member.address);
            return Err(format!(
                "another process, at {address}, took the place of peer {name:?} in view {version}"
            ));
        }
        if self.is_listed && !core::mem::replace(&mut self.was_admitted, true) {
            notices.push_back(Notice::Admitted(member.trust_level));
        }
        Ok(())
    }

    /// Notes that this peer turns out to have been removed, and gives what to tell people.
    pub fn removal(&mut self) -> String {
        self.was_removed = true;
        format!("peer {:?} was removed from the fabric, for good", self.identity.name)
    }

    /// Whether `view` shows that this process has stopped or left.
    pub fn is_released(&self, view: &View) -> bool {
        self.member(view).is_some_and(|member| {
            !member.is_listed()
                || member.is_revoked()
                || (self.is_listed && member.stop_token.is_some())
        })
    }

    /// What this process wants of the view after `view`, whatever it has asked before.
    pub fn needs(&self, cx: &Cx, view: &View, view_log: &ViewLog) -> Option<ChangeRequest> {
        let (incarnation, member) = (self.incarnation, self.member(view));
        // An order that begins a history frees a start from the anchor that it had.
        let listed = member.filter(|_| self.was_admitted || !self.is_warranted);
        let Identity { address, ref foothold, .. } = self.identity;
        let anchor = foothold.to_list(address, listed.and_then(|it| it.anchor.as_ref()));
        match (self.me().zip(member), self.ending) {
            (None, Ending::No) if view_log.has_start() && !self.was_admitted => {
                let trust_level = view_log.trust_level(cx, member);
                Some(ChangeRequest::Admit {
                    applicant: Box::new(self.identity.applicant()),
                    incarnation,
                    predecessor: member.and_then(|member| member.incarnation),
                    trust_level,
                    rules: RULES,
                    anchor,
                    has_address: foothold.has_address || cx.bug("member-trusts-claims"),
                    is_empty: !view_log.lineage.has_data,
                    reach: view_log.lineage.word.filter(|_| trust_level == TrustLevel::Doubted),
                    card: self.card.clone().map(Into::into),
                    versions: (self.identity.versions.iter())
                        .filter(|(_, version)| *version != selvedge_view::FIRST_VERSION)
                        .cloned()
                        .collect(),
                })
            }
            (Some((peer, member)), Ending::No) if member.address != self.identity.address => {
                Some(ChangeRequest::Member {
                    peer,
                    incarnation,
                    member_request: MemberRequest::Address(self.identity.address),
                })
            }
            (Some((peer, member)), Ending::No) if member.anchor != anchor => {
                let member_request = MemberRequest::Anchor(anchor);
                Some(ChangeRequest::Member { peer, incarnation, member_request })
            }
            (Some((peer, member)), Ending::No) if member.stalled != self.is_stalled => {
                Some(ChangeRequest::Member {
                    peer,
                    incarnation,
                    member_request: MemberRequest::Stalled(self.is_stalled),
                })
            }
            (Some((peer, _)), Ending::No) => {
                let region = self.identity.region.clone();
                let region = region.filter(|name| view.takes_region_from(peer, name))?;
                let member_request = MemberRequest::Region(region);
                Some(ChangeRequest::Member { peer, incarnation, member_request })
            }
            (Some((peer, _)), Ending::Asked(_)) => {
                let member_request = MemberRequest::Stop { token: Hash::of(&self.token) };
                Some(ChangeRequest::Member { peer, incarnation, member_request })
            }
            _ => None,
        }
    }
}
