//! Which client a request comes from, so that one's flood is refused before the others' requests.

use crate::{Gateway, connections::lock};
use hyper::HeaderMap;
use hyper::header::{AUTHORIZATION, USER_AGENT};
use selvedge_live::PeerHandle;
use selvedge_types::{Table, net::subscriber, op_id::Patron};
use std::hash::{BuildHasher, RandomState};
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU8;
use std::sync::{LazyLock, Mutex};
use tokio::sync::Semaphore;

/// A client with more requests than this open is flooding.
const FLOOD: usize = 128;
/// So is an address with more than this open that took no turn, whatever programs they claim.
const FLOOD_AT_ADDRESS: usize = 2 * FLOOD;
const FLOOD_IN_A_TURN: usize = 64;

tokio::task_local! {
    /// The client whose request is being answered.
    static PATRON: Patron;
}

/// Secret, so that nobody can choose to share another's number.
static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);

/// The client's address. A header counts only from one of `proxies`, or anyone could pass for many
/// clients. Each proxy puts its own client's address last.
fn origin(from: IpAddr, headers: &HeaderMap, proxies: &[IpAddr]) -> IpAddr {
    let lists = headers.get_all("x-forwarded-for").iter().rev();
    let mut hops = lists.flat_map(|list| list.to_str().unwrap_or("").rsplit(','));
    let mut origin = from;
    let address = |hop: &str| hop.parse().or_else(|_| hop.parse().map(|it: SocketAddr| it.ip()));
    while proxies.contains(&origin.to_canonical())
        && let Some(Ok(before)) = hops.next().map(str::trim).map(address)
    {
        origin = before;
    }
    subscriber(origin)
}

/// Which of the programs at `client`'s address says that it sent `headers`. Those of a proxy that
/// is not named are its clients.
pub fn program(client: Patron, headers: &HeaderMap) -> Patron {
    let forwarded = headers.get_all("x-forwarded-for").iter().next_back();
    let marks = match forwarded.and_then(|list| list.as_bytes().rsplit(|&it| it == b',').next()) {
        Some(hop) => [Some(hop.trim_ascii()), None],
        None => [AUTHORIZATION, USER_AGENT].map(|it| Some(headers.get(it)?.as_bytes())),
    };
    client.program(NonZeroU8::new(HASHER.hash_one(marks) as u8).unwrap_or(NonZeroU8::MAX))
}

/// The client whose request is being answered.
pub fn current() -> Patron {
    PATRON.get()
}

/// Whether a request's `User-Agent` begins with `tool`.
pub fn is_from(head: &hyper::http::request::Parts, tool: &str) -> bool {
    head.headers.get(USER_AGENT).is_some_and(|it| it.as_bytes().starts_with(tool.as_bytes()))
}

/// Lets the requests of floods in a few at a time. The connections share a thread with the peer, which
/// would otherwise get one turn for each of thousands of them, as would the other clients.
pub struct Turnstile {
    open: Mutex<Table<Patron, usize>>,
    places: Semaphore,
}

impl Default for Turnstile {
    fn default() -> Turnstile {
        Turnstile { open: Mutex::default(), places: Semaphore::new(FLOOD_IN_A_TURN) }
    }
}

impl Turnstile {
    /// Answers a request of `patron`'s, in its turn.
    pub async fn pass<F: Future>(&self, patron: Patron, answer: impl FnOnce() -> F) -> F::Output {
        let (open, _counted) = self.count(patron);
        let at_address = (open <= FLOOD).then(|| self.count(patron.address()));
        if at_address.as_ref().is_none_or(|(open, _)| *open > FLOOD_AT_ADDRESS) {
            let _place = self.places.acquire().await;
            tokio::task::yield_now().await;
        }
        PATRON.scope(patron, answer()).await
    }

    fn count(&self, patron: Patron) -> (usize, Counted<'_>) {
        let open = *lock(&self.open).entry(patron).and_modify(|open| *open += 1).or_insert(1);
        (open, Counted(self, patron))
    }
}

struct Counted<'a>(&'a Turnstile, Patron);

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        let mut open = lock(&self.0.open);
        if let Some(count @ 2..) = open.remove(&self.1) {
            open.insert(self.1, count - 1);
        }
    }
}

impl Gateway {
    /// The client that sent `headers` from this address.
    pub(crate) fn patron(&self, from: IpAddr, headers: &HeaderMap) -> Patron {
        Patron(HASHER.hash_one(origin(from, headers, &self.proxies)) as u32).address()
    }

    /// The peer, as the caller for the client whose request is being answered.
    pub(crate) fn caller(&self) -> PeerHandle {
        self.peer.for_patron(PATRON.get())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::Arc;
    use tokio::sync::mpsc::unbounded_channel;

    #[tokio::test]
    async fn a_request_passes_most_of_a_flood_that_came_before_it() {
        let program = |address, number: u8| Patron(address).program(number.try_into().unwrap());
        passes(vec![program(0, 1); 1000], program(1, 1), 2 * FLOOD).await;
        passes(vec![program(0, 1); 1000], program(0, 2), 2 * FLOOD).await;
        let disguised = (1..=250).cycle().take(1000).map(|it| program(0, it));
        passes(disguised.collect(), program(1, 1), 3 * FLOOD).await;
    }

    async fn passes(flood: Vec<Patron>, modest: Patron, limit: usize) {
        let (turnstile, (begun, mut order)) = (Arc::new(Turnstile::default()), unbounded_channel());
        let mut requests = tokio::task::JoinSet::new();
        for who in flood.into_iter().chain([modest]) {
            let (turnstile, begun) = (turnstile.clone(), begun.clone());
            let answer = || async move {
                begun.send(PATRON.get()).unwrap();
                std::future::pending::<()>().await
            };
            requests.spawn(async move { turnstile.pass(who, answer).await });
        }
        for place in 0..=1000 {
            assert!(order.recv().await.unwrap() != modest || place < limit);
        }
        requests.shutdown().await;
        assert!(lock(&turnstile.open).is_empty());
    }

    #[test]
    fn only_a_named_proxy_can_speak_for_several_clients() {
        let same = |requests: [(&str, &[(&'static str, &str)]); 2]| {
            let [(a, of_a), (b, of_b)] = requests.map(|(from, headers)| {
                let headers =
                    headers.iter().map(|it| (it.0.parse().unwrap(), it.1.parse().unwrap()));
                (from.parse().unwrap(), HeaderMap::from_iter(headers))
            });
            let proxies = [[10, 0, 0, 1].into()];
            origin(a, &of_a, &proxies) == origin(b, &of_b, &proxies)
        };
        let (agent, via) = (("user-agent", "curl"), |list| ("x-forwarded-for", list));
        assert!(!same([("192.0.2.1", &[]), ("192.0.2.2", &[])]));
        assert!(!same([("::ffff:192.0.2.1", &[]), ("::ffff:192.0.2.2", &[])]));
        assert!(same([("2001:db8::1", &[]), ("2001:db8::2", &[agent, via("192.0.2.9")])]));
        assert!(same([("127.0.0.1", &[]), ("127.0.0.1", &[agent, via("192.0.2.9")])]));
        let proxied = ("10.0.0.1", &[via("192.0.2.1")][..]);
        assert!(same([proxied, ("10.0.0.1", &[via("192.0.2.1:4711")])]));
        assert!(!same([proxied, ("10.0.0.1", &[via("192.0.2.2")])]));
        assert!(same([proxied, ("10.0.0.1", &[agent, via("192.0.2.2, 192.0.2.1")])]));
    }
}
