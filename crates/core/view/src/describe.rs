//! A member as operators are shown it, by commands, the gateway and the web page alike.

use crate::{Cause, Condition, Member, Speed, State, View};
use alloc::{sync::Arc, vec::Vec};
use selvedge_types::{PeerId, SmolStr, ViewVersion, net::SocketAddr};
use serde::Serialize;

/// Why views leave an empty start out, and what to do.
pub const AWAITS_FOLDER: &str = "it has started on an empty folder, and slots may wait for its own. \
    Mount its volume, and start it again. Give `declare-lost` only if that folder is gone for good";

/// One peer in one view. [`Member`] explains the fields that it shares.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct Description {
    pub id: SmolStr,
    pub site: SmolStr,
    pub region: Option<SmolStr>,
    pub address: SocketAddr,
    pub weight: u16,
    pub kinds: Arc<[SmolStr]>,
    /// `up`, `down` or `removed`.
    pub state: &'static str,
    pub up: bool,
    pub down_because: Option<Cause>,
    /// The view that last changed its state or its process.
    pub since_view: ViewVersion,
    /// How many slots it holds or is taking on.
    pub slots: usize,
    pub settled: bool,
    pub stalled: bool,
    /// `sound`, `full` or `failing`, as it last said.
    pub disk: Condition,
    pub out: bool,
    pub draining: bool,
    pub leaving: bool,
    pub lost: bool,
    /// Its site's uplink, if that is thin, and its `--max-upload`.
    pub uplink_bits_per_s: Option<u64>,
    pub max_upload_bits_per_s: Option<u64>,
    /// Why it is down, and anything else that is unusual, in words.
    pub notes: Vec<&'static str>,
}

impl View {
    /// Describes a member, if the view has it.
    pub fn describe(&self, peer: PeerId) -> Option<Description> {
        let member = self.member(peer)?;
        let (state, down_because) = match member.state {
            State::Up => ("up", None),
            State::Down(cause) => ("down", Some(cause)),
            State::Removed => ("removed", None),
        };
        let stands_in = (!member.takes_slots() && self.stand_ins().contains(&peer))
            .then_some("holds slots all the same, since too few others can");
        Some(Description {
            id: member.name.clone(),
            site: self.site_name(member.site).into(),
            region: self.region_name(member.site).map(Into::into),
            address: member.address,
            weight: member.weight,
            kinds: member.kinds.clone(),
            state,
            up: member.is_up(),
            down_because,
            since_view: member.since,
            slots: self.slots_needing(peer).count(),
            settled: member.settled,
            stalled: member.stalled,
            disk: member.disk.condition,
            out: member.out,
            draining: member.draining,
            leaving: member.leaving,
            lost: member.lost,
            uplink_bits_per_s: member.uplink.line.map(Speed::bits),
            max_upload_bits_per_s: member.uplink.cap.map(Speed::bits),
            notes: down_because
                .map(why_down)
                .into_iter()
                .chain(oddities(self, member))
                .chain(stands_in)
                .collect(),
        })
    }

    /// Describes the roster, by ascending id.
    pub fn describe_all(&self) -> impl Iterator<Item = Description> + '_ {
        self.members().filter_map(|(peer, _)| self.describe(peer))
    }
}

fn why_down(cause: Cause) -> &'static str {
    match cause {
        Cause::NeverStarted => "it has never started",
        Cause::Refused => "its port refused connections",
        Cause::SiteSilent => "most of its site fell silent together",
        Cause::Silent => "it was silent for longer than a pause",
        Cause::Unacknowledged => "its machine stopped acknowledging packets",
        Cause::Revoked => "its host was revoked",
        Cause::Stopped => "it stopped in order",
        Cause::EmptyFolder => AWAITS_FOLDER,
    }
}

fn oddities(view: &View, member: &Member) -> impl Iterator<Item = &'static str> {
    let is_small = member.is_returning() && !view.may_settle(member);
    let flags = [
        (member.is_returning() && !is_small, "came back lately, and takes no roles back yet"),
        (is_small && !member.lacks_memory(), "its disk is too small for its share of the slots"),
        (member.lacks_memory(), "it has no memory for more slots"),
        (member.disk.condition == Condition::Full, "its disk is full"),
        (member.disk.condition == Condition::Failing, "its disk is failing"),
        (member.stalled && member.disk.condition == Condition::Sound, "its disk has stalled"),
        (member.has_bad_disk() && member.out, "its slots go to peers that have room"),
        (
            member.out && !member.has_bad_disk() && !is_small,
            "away past the grace time, so its slots go to others",
        ),
        (member.uplink.is_strained(), "its host is short of CPU, so others are asked first"),
        (member.draining && !member.leaving, "draining: it takes no roles or slots"),
        (member.leaving, "leaves once it holds nothing"),
        (member.lost, "declared lost"),
    ];
    flags.into_iter().filter_map(|(applies, note)| applies.then_some(note))
}
