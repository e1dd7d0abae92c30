//! What a view shows of a rotation. Each member's card names the issues of tokens that it accepts,
//! the newest first.

use selvedge_types::PeerId;
use selvedge_view::{Member, View};

fn cards(view: &View) -> impl Iterator<Item = (PeerId, &Member, &[u32])> {
    view.members().filter_map(|(peer, it)| Some((peer, it, &it.card.as_ref()?.eras[..])))
}

/// The newest issue that any member has.
pub fn newest(view: &View) -> Option<u32> {
    let newest = cards(view).max_by_key(|(_, it, eras)| (it.is_up(), eras.len(), it.since));
    newest?.2.first().copied()
}

/// The members that accept other tokens than the newest, whether or not they can be asked.
pub fn unfinished(view: &View) -> impl Iterator<Item = PeerId> {
    let newest = newest(view);
    cards(view).filter(move |it| it.2.iter().any(|era| Some(*era) != newest)).map(|it| it.0)
}

/// The members that have last run without the key and the tokens of `era`.
pub fn lacking(view: &View, era: u32) -> impl Iterator<Item = PeerId> {
    cards(view).filter(move |it| !it.2.contains(&era)).map(|it| it.0)
}
