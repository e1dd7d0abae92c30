//! The web page, and the summary of a view that it draws.

use super::{Answer, listing};
use crate::Gateway;
use crate::error::Error;
use crate::reply;
use hyper::header::{
    ACCEPT, CACHE_CONTROL, CONTENT_SECURITY_POLICY, HeaderValue, VARY, X_CONTENT_TYPE_OPTIONS,
};
use hyper::{StatusCode, http::request::Parts};
use selvedge_types::{RoleId, SmolStr, ViewVersion};
use selvedge_view::{Description, View};
use serde::Serialize;

/// An overview gives the owners of at most this many declared roles.
const MOST_OWNERS: u32 = 20_000;

/// The page can load nothing from elsewhere, send nothing elsewhere, and run no inline script.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
    img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

/// lftp mirrors `/` if it can't enter the folder that it was given, and deletes all that this does not name.
/// So a reader that takes any type gets the page with a status that fails lftp, but not curl or a probe.
pub fn root(head: &Parts) -> Answer {
    let mut reply = file("index.html")?;
    if head.headers.contains_key(ACCEPT) && !listing::wants_page(head) {
        *reply.status_mut() = StatusCode::MULTIPLE_CHOICES;
    }
    reply.headers_mut().extend([
        (VARY, HeaderValue::from_static("Accept")),
        (CACHE_CONTROL, HeaderValue::from_static(crate::caching::PRIVATE)),
    ]);
    Ok(reply)
}

/// One of the page's own files, which hold nothing of the fabric and so need no token.
pub fn file(name: &str) -> Answer {
    let script = "text/javascript; charset=utf-8";
    let (content_type, text) = match name {
        "index.html" => ("text/html; charset=utf-8", include_str!("../../page/index.html")),
        "page.css" => (
            "text/css; charset=utf-8",
            concat!(include_str!("../../page/theme.css"), include_str!("../../page/page.css")),
        ),
        "main.js" => (script, include_str!("../../page/main.js")),
        "changes.js" => (script, include_str!("../../page/changes.js")),
        "datasets.js" => (script, include_str!("../../page/datasets.js")),
        "dom.js" => (script, include_str!("../../page/dom.js")),
        "fabric.js" => (script, include_str!("../../page/fabric.js")),
        "health.js" => (script, include_str!("../../page/health.js")),
        "latency.js" => (script, include_str!("../../page/latency.js")),
        "rollout.js" => (script, include_str!("../../page/rollout.js")),
        "sites.js" => (script, include_str!("../../page/sites.js")),
        _ => return Err(Error::not_found("the page has no such file")),
    };
    let mut reply = reply::bytes(content_type, text);
    reply.headers_mut().extend([
        (CONTENT_SECURITY_POLICY, HeaderValue::from_static(POLICY)),
        (X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff")),
        (CACHE_CONTROL, HeaderValue::from_static("no-cache")),
    ]);
    Ok(reply)
}

#[derive(Serialize)]
struct Overview {
    view: ViewVersion,
    slots_in_flux: usize,
    /// The slots whose holders are too full to take a new chunk.
    slots_full: usize,
    peers: Vec<Description>,
    kinds: Vec<Kind>,
}

#[derive(Serialize)]
struct Kind {
    kind: SmolStr,
    count: u32,
    /// For `kind/0` onwards, the owner's place in `peers`, unless the role's slot can't serve.
    owners: Vec<Option<usize>>,
    /// The holders' places.
    holders: Vec<Vec<usize>>,
}

pub async fn overview(gateway: &Gateway) -> Answer {
    let view = gateway.view().await?;
    // Thousands of peers take milliseconds, for which the peer's own thread should not wait.
    let made = tokio::task::spawn_blocking(move || reply::json(&summarise(&view))).await;
    made.map_err(|_| Error::refused("the peer has stopped", selvedge_types::Duration::ZERO))
}

fn summarise(view: &View) -> Overview {
    let roster: Vec<_> = view.members().map(|(peer, _)| peer).collect();
    let mut room = MOST_OWNERS;
    let kinds = view.declared().iter().map(|(kind, count)| {
        let listed = room.min(*count);
        room -= listed;
        let place = |peer| roster.binary_search(&peer).ok();
        let roles = (0..listed).filter_map(|number| RoleId::new(kind, number).ok()).map(|role| {
            let slot = view.slot(role.slot(view.slot_count()));
            let serves = slot.is_quorum(|_| true) && slot.missing.is_empty();
            let owner = view.owner(&role).filter(|_| serves).and_then(place);
            (owner, slot.holders.into_iter().filter_map(place).collect())
        });
        let (owners, holders) = roles.unzip();
        Kind { kind: kind.clone(), count: *count, owners, holders }
    });
    Overview {
        view: view.version(),
        slots_in_flux: view.unusual_slots().len(),
        slots_full: view.full_slots(),
        peers: view.describe_all().collect(),
        kinds: kinds.collect(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use selvedge_view::{Applicant, Founding};

    #[test]
    fn a_large_fabric_gives_all_its_peers_and_a_bounded_list_of_owners() {
        let applicant = |number: u16| Applicant {
            name: format!("peer-{number}").into(),
            site: format!("site-{}", number % 60).into(),
            address: ([127, 0, 0, 1], 1 + number).into(),
            weight: 1,
            kinds: vec!["a".into(), "b".into()],
        };
        let founding = Founding {
            fabric: selvedge_types::FabricId(1),
            slots: selvedge_view::DEFAULT_SLOTS,
            members: (0..4000).map(applicant).collect(),
            declared: vec![("a".into(), 12_000), ("b".into(), 1_000_000)],
            grace: Default::default(),
        };
        let overview = summarise(&View::found(founding).unwrap());
        let listed = overview.kinds.iter().map(|kind| (kind.count, kind.owners.len()));
        assert_eq!(listed.collect::<Vec<_>>(), [(12_000, 12_000), (1_000_000, 8000)]);
        assert_eq!(overview.peers.len(), 4000);
        assert!(serde_json::to_vec(&overview).unwrap().len() < 2 << 20);
    }
}
