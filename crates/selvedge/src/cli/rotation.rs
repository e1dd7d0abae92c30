//! What a view shows of a rotation. Each member's card names the issues of tokens that it accepts,
//! the newest first.

use selvedge_types::PeerId;
use selvedge_view::View;

/// The members that accept other tokens than the newest, whether or not they can be asked.
pub fn unfinished(view: &View) -> impl Iterator<Item = PeerId> {
    let cards =
        || view.members().filter_map(|(peer, it)| Some((peer, it, &it.card.as_ref()?.eras)));
    let newest = cards().max_by_key(|(_, it, eras)| (it.is_up(), eras.len(), it.since));
    let newest = newest.and_then(|(.., eras)| eras.first());
    cards().filter(move |(.., eras)| eras.iter().any(|era| Some(era) != newest)).map(|it| it.0)
}
