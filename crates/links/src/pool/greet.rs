//! Checking a hello, and choosing between two links to one peer.

use super::clients::LARGEST_CLIENT_FRAME;
use super::link::{Phase, Remote};
use super::{Arrival, Links, endpoint_of};
use crate::trust::admission::{self, Barred};
use crate::trust::{named, proof::Proof, terms, tls};
use crate::wake::Key;
use crate::wire::{Hello, Signal, Who, rules};
use rustls::Connection;
use selvedge_types::History;
use selvedge_types::net::{Access, Endpoint, LinkEvent, MAX_FRAME_BYTES};
use selvedge_types::op_id::Patron;
use selvedge_types::token::TokenId;
use std::hash::{BuildHasher, RandomState};
use std::{io, sync::LazyLock};

/// Why the other end is not admitted.
enum Rejection {
    Removed(String),
    AddressTaken(String),
    Expired(String),
    Other(String),
}

/// Both ends log it, so it speaks of neither as "this".
fn other_release(hello: &Hello) -> String {
    let who = match &hello.who {
        Who::Peer { name, .. } => format!("the peer {name:.64}"),
        Who::Client { .. } | Who::ProvenClient(_) | Who::NamedClient(_) => "the client".into(),
    };
    let age = if hello.rules < rules() { "an earlier" } else { "a later" };
    format!(
        "{who} runs {age} release (view rules {}, not {}), and the two can't work \
         together: stop all peers, start them all with the later program, and upgrade native clients",
        hello.rules,
        rules()
    )
}

impl Links {
    /// Queues a dialler's hello, once the handshake has shown who will get it.
    pub(super) fn introduce(&mut self, key: Key, tls: &Connection) -> io::Result<()> {
        let mut hello = self.hello.clone();
        if let Who::Client { token } = &hello.who {
            let proof = || Proof::new(token, tls).map_err(io::Error::other);
            if named::is_named(token) {
                hello.who = Who::NamedClient(proof()?);
            } else if tls::has_name(tls, tls::TAKES_PROOFS) {
                hello.who = Who::ProvenClient(proof()?);
            }
        }
        self.links[key].outbox.signal(&Signal::Hello(hello));
        Ok(())
    }

    /// Admits the other end of a link, or tells it why not.
    pub(super) fn greet(&mut self, key: Key, tls: &Connection, hello: Hello) {
        if let Who::Peer { name, address } = &hello.who
            && let Some(Endpoint::Peer(dialled)) = self.links[key].endpoint
            && dialled.is_ipv4() != address.is_ipv4()
            && tls::is_peer(tls, name)
            && !self.is_shut_out(name)
        {
            self.twins.retain(|_, twin| *twin != dialled);
            self.twins.insert(*address, dialled);
        }
        let access = match self.check(key, tls, &hello) {
            Ok(access) => access,
            Err(Rejection::Other(cause)) => return self.refuse(key, cause),
            Err(Rejection::AddressTaken(cause)) => {
                return self.turn_away(key, &cause, &Signal::AddressTaken(cause.clone()));
            }
            Err(Rejection::Expired(cause)) => {
                return self.turn_away(key, &cause, &Signal::Expired(cause.clone()));
            }
            Err(Rejection::Removed(cause)) => {
                return self.turn_away(
                    key,
                    &cause,
                    &Signal::Removed(self.hello.clone(), self.history),
                );
            }
        };
        let (greeted, claimed) = (self.happening(), endpoint_of(&hello));
        let has_answered = self.has_answered(key, &hello);
        let link = &mut self.links[key];
        let endpoint = *link.endpoint.get_or_insert(claimed);
        let name = match hello.who {
            Who::Peer { name, .. } => Some(name),
            Who::Client { .. } | Who::ProvenClient(_) | Who::NamedClient(_) => None,
        };
        if let Some(shaper) = &self.shaper {
            // TCP and TLS each take a round trip before the dialler's first frame can leave.
            let path = shaper.path(endpoint, hello.site.as_ref());
            (link.emulated.path, link.emulated.last_due) = (path, self.now + 5 * path.one_way);
        }
        link.remote = Some(Remote {
            instance: hello.instance,
            name,
            claimed,
            claim: hello.claim,
            has_answered,
            site: hello.site,
            access,
            greeted,
        });
        let limit = if access == Access::Peer { MAX_FRAME_BYTES } else { LARGEST_CLIENT_FRAME };
        link.inbox.limit = Some(limit);
        let dialled = link.dialled;
        if link.phase == Phase::InUse {
            self.set_deadline(key, None);
        }
        if !dialled {
            self.links[key].outbox.signal(&Signal::Hello(self.hello.clone()));
            self.offer_quic(key);
            self.route(key, endpoint, hello.instance);
        }
        self.failed.remove(&endpoint);
        if let Access::Named(token) = access {
            // Secret, so that nobody can choose to share another's number.
            static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
            let client = Patron(HASHER.hash_one(self.links[key].source) as u32).address();
            self.arrivals.push(Arrival::Shown(token, client));
        }
    }

    /// Closes the links of clients with this named token, and tells them why.
    pub fn dismiss(&mut self, token: TokenId, cause: &str) {
        let has_it = |remote: &Remote| remote.access == Access::Named(token);
        let links = self.links.iter().filter(|(_, link)| link.phase != Phase::Refusing);
        let links = links.filter(|(_, link)| link.remote.as_ref().is_some_and(has_it));
        for key in Vec::from_iter(links.map(|(key, _)| key)) {
            self.refuse(key, cause.into());
        }
    }

    /// Takes word of this peer's removal, but not from a client or from a peer that was removed.
    pub(super) fn on_removed(&mut self, tls: &Connection, by: &Hello, history: History) {
        if let Who::Peer { name, .. } = &by.who
            && tls::is_peer(tls, name)
            && !self.is_shut_out(name)
        {
            self.arrivals.push(Arrival::Removed(history));
        }
    }

    fn is_shut_out(&self, name: &str) -> bool {
        (self.is_removed)(name) || self.view.as_ref().is_some_and(|view| view.is_revoked(name))
    }

    /// Ends the links of the hosts that `view` has revoked, with whatever waits to be sent on them.
    pub(super) fn turn_away_revoked(&mut self, view: &selvedge_view::View) {
        let open = self.links.iter().filter(|(_, link)| link.phase != Phase::Refusing);
        let named = open.filter_map(|(key, link)| Some((key, link.remote.as_ref()?.name.clone()?)));
        for (key, name) in Vec::from_iter(named.filter(|(_, name)| view.is_revoked(name))) {
            let cause = format!("the host of {name} was revoked");
            self.turn_away(key, &cause, &Signal::Removed(self.hello.clone(), self.history));
        }
    }

    fn check(&self, key: Key, tls: &Connection, hello: &Hello) -> Result<Access, Rejection> {
        let link = &self.links[key];
        let reject = |cause: &str| Rejection::Other(cause.into());
        let listening = self.listening.as_ref().filter(|_| !link.dialled);
        let bad_token = || reject("the token is not one of this fabric's");
        let certificate = tls.peer_certificates().and_then(<[_]>::first);
        let site = hello.site.as_deref().unwrap_or_default();
        let judge = |name: &str| {
            admission::judge(self.view.as_deref(), (self.is_removed)(name), name, tls, link.dialled)
        };
        match &hello.who {
            _ if link.remote.is_some() => Err(reject("a second hello came on one link")),
            _ if hello.rules != rules() => Err(reject(&other_release(hello))),
            Who::Peer { name, .. } if !tls::is_peer(tls, name) => {
                Err(reject("the certificate is not that of the peer named in the hello"))
            }
            Who::Peer { name, .. } if let Err(barred) = judge(name) => Err(match barred {
                Barred::Removed(cause) => Rejection::Removed(cause),
                Barred::Expired(cause) => Rejection::Expired(cause),
            }),
            Who::Peer { name, .. }
                if !certificate.is_some_and(|it| terms::allows_site(it, site)) =>
            {
                Err(reject(&format!("the credentials of {name} are for another site")))
            }
            Who::Peer { name, address } => match link.endpoint {
                Some(dialled) if self.is_anothers(dialled, name, endpoint_of(hello)) => Err(
                    reject(&format!("the peer {name} has answered at another member's address")),
                ),
                // Peers know each other by one address, so a second would split their traffic.
                Some(Endpoint::Peer(dialled))
                    if dialled != *address && self.listening.is_some() =>
                {
                    Err(reject(&format!(
                        "the peer {name} advertises {address}: use that, not {dialled}"
                    )))
                }
                _ => match self.objection(key, hello) {
                    Some(cause) => Err(Rejection::AddressTaken(cause)),
                    None => Ok(Access::Peer),
                },
            },
            Who::Client { token } => {
                listening.and_then(|it| it.tokens.access(token.as_bytes())).ok_or_else(bad_token)
            }
            Who::NamedClient(proof) => listening
                .and_then(|_| Some(Access::Named(TokenId::of(proof.signer(tls)?))))
                .ok_or_else(bad_token),
            Who::ProvenClient(proof) => listening
                .and_then(|it| it.token_keys.as_ref()?.access(proof.signer(tls)?))
                .ok_or_else(bad_token),
        }
    }

    /// Whether the peer `name`, which says that it is at `claimed`, has answered a dial for another
    /// member. Two homes can have the same private address.
    pub(super) fn is_anothers(&self, dialled: Endpoint, name: &str, claimed: Endpoint) -> bool {
        let meant = || self.view.as_ref().and_then(|view| view.member(view.peer_at(dialled)?));
        dialled != claimed && meant().is_some_and(|member| member.name != name)
    }

    /// Closes such links. A client opens its first ones before it has a view.
    pub(super) fn close_mistaken(&mut self) {
        let mistaken = self.links.iter().filter_map(|(key, link)| {
            let (dialled, remote) = link.endpoint.zip(link.remote.as_ref())?;
            self.is_anothers(dialled, remote.name.as_ref()?, remote.claimed).then_some(key)
        });
        Vec::from_iter(mistaken).into_iter().for_each(|key| self.break_off(key, LinkEvent::Broken));
    }

    /// Decides where frames for `endpoint` go, now that it has dialled the link `new`.
    fn route(&mut self, new: Key, endpoint: Endpoint, instance: u64) {
        if let Some(&old) = self.routes.get(&endpoint) {
            let Some([old_link, new_link]) = self.links.get_disjoint_mut([old, new]) else {
                return;
            };
            // A process that had answered on the old link before it dialled has lost that link.
            let abandoned =
                |remote: &Remote| remote.instance != instance || remote.greeted < new_link.opened;
            if !old_link.has_spoken() {
                new_link.outbox.inherit(&mut old_link.outbox);
                self.remove(old);
            } else if !old_link.dialled || old_link.remote.as_ref().is_some_and(abandoned) {
                self.break_off(old, LinkEvent::Broken);
            } else if endpoint_of(&self.hello) <= endpoint {
                // The dials crossed. The lower address keeps its own link, and the other end
                // retires this one.
                return;
            } else {
                new_link.behind = Some(old);
                self.retire(old);
            }
        }
        self.routes.insert(endpoint, new);
    }
}

#[cfg(test)]
mod tests {
    use super::super::link::Socket;
    use super::*;
    use crate::{Authority, Limits};
    use nix::sys::socket::getsockopt;
    use nix::{getsockopt_impl, libc, sockopt_impl};
    use selvedge_types::net::{Frame, Lane, Outgoing};
    use std::task::Poll;

    // `tcp_info`, as far as its counts of the segments that went out and came in.
    sockopt_impl!(Segments, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, [u32; 36]);

    /// The packets of a dial, a question and its answer, both ways.
    async fn packets_of_a_new_link() -> u32 {
        let authority = Authority::generate().unwrap();
        let [(mut asker, _), (mut answerer, to)] = ["a", "b"].map(|name| {
            let listener = crate::listen(([127, 0, 0, 1], 0).into()).unwrap();
            let (address, own) = (listener.local_addr().unwrap(), authority.issue(name).unwrap());
            let links = Links::of_peer(&own, name.into(), address, listener, Limits::default());
            (links.unwrap(), Endpoint::Peer(address))
        });
        let frame = Frame { head: "head".into(), body: "body".into() };
        asker.send(Outgoing { to, lane: Lane::Control, frame });
        let mut answers = Vec::new();
        while answers.is_empty() {
            std::future::poll_fn(|cx| {
                let mut questions = Vec::new();
                answerer.poll(cx, &mut questions);
                for question in questions {
                    let Arrival::Frame { from, frame, .. } = question else { panic!() };
                    answerer.send(Outgoing { to: from, lane: Lane::Control, frame });
                }
                answerer.flush();
                asker.poll(cx, &mut answers);
                asker.flush();
                Poll::Ready(())
            })
            .await;
            tokio::task::yield_now().await;
        }
        let Some((_, link)) = asker.links.drain().next() else { panic!() };
        let Socket::Open(stream) = link.socket else { panic!() };
        let [.., sent, received] = getsockopt(&stream.into_socket().unwrap(), Segments).unwrap();
        sent + received
    }

    /// Three are TCP's handshake and two TLS's. The question, its answer and one acknowledgement follow.
    #[tokio::test]
    async fn a_new_link_and_its_first_answer_take_eight_packets() {
        // A process that is kept waiting has its kernel acknowledge for it.
        let mut fewest = u32::MAX;
        for _ in 0..50 {
            fewest = fewest.min(packets_of_a_new_link().await);
        }
        assert_eq!(fewest, 8);
    }
}
