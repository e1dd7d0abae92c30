//! Holds a peer's options to what its credentials fix.

use super::options::Options;
use anyhow::{Context, Result, ensure};
use selvedge_live::Terms;
use selvedge_scenario::Capacity;
use selvedge_types::SmolStr;

/// The peer's site.
pub fn site(options: &Options, terms: &Terms) -> Result<SmolStr> {
    let site = terms.site.as_deref().or(options.site.as_deref());
    let site = site.context("give the peer's site with --site")?;
    ensure!(
        options.site.as_ref().is_none_or(|given| given == site),
        "the credentials fix this peer's site as {site:?}: give that with --site, or none. To move \
         it, renew them with `issue --site`"
    );
    Ok(site.into())
}

/// Its size and its weight. A weight would raise its share beside peers that have no size.
pub fn share(options: &Options, terms: &Terms) -> (Option<u64>, u16) {
    let (size, weight) = (options.size.map(|size| size.0), options.weight.unwrap_or(1));
    let Some(most) = terms.max_size else { return (size, weight) };
    if size > Some(most) || weight > 1 {
        tracing::warn!("the credentials limit this peer to {}, and a weight of 1", Capacity(most));
    }
    (Some(size.unwrap_or(most).min(most)), weight.min(1))
}
