//! Real links on loopback.

mod claims;
mod clients;
mod datagrams;
mod enquiries;
mod paths;
mod quic;

use selvedge_links::{
    Arrival, Authority, ClientCredentials, Credentials, Cut, Faults, Limits, Links, listen,
};
use selvedge_types::net::{Access, Endpoint, Frame, Lane, LinkEvent, Outgoing, SocketAddr};
use selvedge_types::{Bytes, Rng};
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

struct End {
    links: Links,
    address: SocketAddr,
    arrivals: Vec<Arrival>,
}

fn any_port() -> SocketAddr {
    ([127, 0, 0, 1], 0).into()
}

impl End {
    fn peer(authority: &Authority, name: &str) -> End {
        End::at(&authority.issue(name).unwrap(), any_port(), Limits::default())
    }

    fn at(credentials: &Credentials, address: SocketAddr, limits: Limits) -> End {
        let listener = listen(address).unwrap();
        let (address, site) = (listener.local_addr().unwrap(), credentials.name.clone());
        let links = Links::of_peer(credentials, site, address, listener, limits).unwrap();
        End { links, address, arrivals: Vec::new() }
    }

    fn client(credentials: &ClientCredentials) -> End {
        let links = Links::of_client(credentials, None, Limits::default()).unwrap();
        End { links, address: any_port(), arrivals: Vec::new() }
    }

    fn send(&mut self, to: SocketAddr, number: u32, size: usize) {
        let frame =
            Frame { head: number.to_le_bytes().to_vec().into(), body: Bytes::from(vec![7; size]) };
        self.links.send(Outgoing { to: Endpoint::Peer(to), lane: Lane::Data, frame });
    }

    async fn turn(&mut self) {
        poll_fn(|cx| {
            self.links.poll(cx, &mut self.arrivals);
            self.links.flush();
            Poll::Ready(())
        })
        .await;
        tokio::task::yield_now().await;
    }

    fn numbers(&self) -> Vec<u32> {
        let number = |arrival: &Arrival| match arrival {
            Arrival::Frame { frame, .. } => {
                Some(u32::from_le_bytes(frame.head[..].try_into().unwrap()))
            }
            _ => None,
        };
        self.arrivals.iter().filter_map(number).collect()
    }

    fn saw(&self, wanted: LinkEvent) -> bool {
        self.arrivals.iter().any(|a| matches!(a, Arrival::Link { event, .. } if *event == wanted))
    }

    fn rejection(&self) -> Option<&str> {
        self.arrivals.iter().find_map(|arrival| match arrival {
            Arrival::Rejected { cause, .. } => Some(cause.as_str()),
            _ => None,
        })
    }

    fn was_told_of_removal(&self) -> bool {
        self.arrivals.iter().any(|arrival| matches!(arrival, Arrival::Removed(_)))
    }

    fn open(&self) -> usize {
        self.links.traffic().links
    }
}

async fn until(a: &mut End, b: &mut End, done: impl Fn(&End, &End) -> bool) {
    until_among(a, b, &mut [], done).await;
}

/// The `others` run too, since a link breaks if its end acknowledges nothing.
async fn until_among(
    a: &mut End,
    b: &mut End,
    others: &mut [End],
    done: impl Fn(&End, &End) -> bool,
) {
    let began = Instant::now();
    while !done(a, b) {
        assert!(began.elapsed() < Duration::from_secs(60), "stuck: {:?}", a.links.traffic());
        a.turn().await;
        b.turn().await;
        for other in &mut *others {
            other.turn().await;
        }
        tokio::time::sleep(Duration::from_micros(100)).await;
    }
}

fn pair() -> (Authority, End, End) {
    let authority = Authority::generate().unwrap();
    let (a, b) = (End::peer(&authority, "a"), End::peer(&authority, "b"));
    (authority, a, b)
}

#[tokio::test]
async fn crossed_dials_end_as_one_link_with_every_frame_in_order() {
    for seed in 0..100 {
        let (mut rng, (_, mut a, mut b)) = (Rng::new(seed), pair());
        let mut sent = [0, 0];
        for _ in 0..60 {
            let side = rng.below(2) as usize;
            let (from, to) = if side == 0 { (&mut a, b.address) } else { (&mut b, a.address) };
            if !rng.one_in(3) {
                from.send(to, sent[side], rng.pick(&[0, 0, 0, 100, 5000, 600_000]));
                sent[side] += 1;
            }
            from.turn().await;
        }
        until(&mut a, &mut b, |a, b| {
            [b.numbers().len(), a.numbers().len()] == sent.map(|n| n as usize)
                && (a.open(), b.open()) == (1, 1)
        })
        .await;
        assert_eq!([b.numbers(), a.numbers()], sent.map(|n| Vec::from_iter(0..n)), "seed {seed}");
        assert!(!a.saw(LinkEvent::Broken) && !b.saw(LinkEvent::Broken), "seed {seed}");
    }
}

#[tokio::test]
async fn a_dead_peer_breaks_its_link_and_then_refuses() {
    let (authority, mut a, mut b) = pair();
    let address = b.address;
    a.send(address, 0, 0);
    until(&mut a, &mut b, |_, b| b.numbers() == [0]).await;
    b = End::peer(&authority, "c");
    until(&mut a, &mut b, |a, _| a.saw(LinkEvent::Broken)).await;
    a.send(address, 1, 0);
    until(&mut a, &mut b, |a, _| a.saw(LinkEvent::Refused)).await;
    assert_eq!((a.open(), a.links.traffic().queued_bytes), (0, 0));
}

#[tokio::test]
async fn a_restarted_peer_replaces_its_silent_link() {
    let (authority, mut a, mut old) = pair();
    a.send(old.address, 0, 0);
    old.send(a.address, 0, 0);
    until(&mut a, &mut old, |a, old| a.numbers() == [0] && old.numbers() == [0]).await;
    // The old process's socket stays open and says nothing, as after a power cut.
    let (credentials, listener) = (authority.issue("b").unwrap(), listen(any_port()).unwrap());
    let links = Links::of_peer(&credentials, "b".into(), old.address, listener, Limits::default());
    let mut new = End { links: links.unwrap(), address: old.address, arrivals: Vec::new() };
    new.send(a.address, 1, 0);
    until(&mut a, &mut new, |a, _| a.numbers() == [0, 1]).await;
    a.send(new.address, 2, 0);
    until(&mut a, &mut new, |_, new| new.numbers() == [2]).await;
    assert!(a.saw(LinkEvent::Broken));
}

#[tokio::test]
async fn each_token_gives_its_own_access() {
    for level in [Access::Read, Access::Write, Access::Admin] {
        let (authority, mut a, _) = pair();
        let mut client = End::client(&authority.client(level));
        client.send(a.address, 0, 0);
        until(&mut a, &mut client, |a, _| a.numbers() == [0]).await;
        let Arrival::Frame { from: Endpoint::Client(_), access, .. } = a.arrivals[0] else {
            panic!()
        };
        assert_eq!(access, level);
    }
}

#[tokio::test]
async fn a_removed_peer_loses_its_open_link_however_busy_it_keeps_it() {
    for removed_dials in [true, false] {
        let (_, mut a, mut b) = pair();
        if removed_dials {
            b.send(a.address, 0, 0)
        } else {
            a.send(b.address, 0, 0)
        }
        until(&mut a, &mut b, |a, b| a.numbers().len() + b.numbers().len() == 1).await;

        a.links.ban(|name| name == "b");
        let began = Instant::now();
        while !b.saw(LinkEvent::Broken) {
            assert!(began.elapsed() < Duration::from_secs(60), "the link stays open");
            b.send(a.address, 1, 0);
            b.turn().await;
            a.turn().await;
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        a.arrivals.clear();
        b.send(a.address, 2, 0);
        until(&mut a, &mut b, |_, b| b.rejection().is_some_and(|it| it.contains("removed"))).await;
        assert!(a.numbers().is_empty());
        assert!(b.was_told_of_removal());
    }
}

#[tokio::test]
async fn a_removed_peer_cannot_tell_a_member_that_it_was_removed() {
    let (_, mut member, mut removed) = pair();
    member.links.ban(|name| name == "b");
    removed.links.ban(|name| name == "a");
    member.send(removed.address, 0, 0);
    until(&mut member, &mut removed, |member, _| member.rejection().is_some()).await;
    assert!(!member.was_told_of_removal());
}

#[tokio::test]
async fn outsiders_are_told_why_and_deliver_nothing() {
    let (authority, mut a, removed) = pair();
    a.links.ban(|name| name == "b");
    let wrong_token = ClientCredentials { token: "guess".into(), ..authority.client(Access::Read) };
    let mut renamed = authority.issue("b").unwrap();
    renamed.name = "c".into();
    for (mut outsider, cause) in [
        (End::client(&wrong_token), "token is not one of this fabric's"),
        (End::peer(&Authority::generate().unwrap(), "x"), "another fabric"),
        (removed, "was removed"),
        (End::at(&renamed, any_port(), Limits::default()), "not that of the peer named"),
    ] {
        outsider.send(a.address, 0, 1 << 20);
        until(&mut a, &mut outsider, |_, outsider| outsider.saw(LinkEvent::Broken)).await;
        assert!(outsider.rejection().unwrap().contains(cause), "{:?}", outsider.rejection());
        assert!(a.arrivals.is_empty());
    }
}

#[tokio::test]
async fn neighbouring_stages_of_a_rotation_link_and_the_first_and_last_do_not() {
    let before = Authority::generate().unwrap();
    let mut during = before.clone();
    during.begin_rotation().unwrap();
    let mut after = during.clone();
    after.finish_rotation().unwrap();
    let stages = [before, during, after];
    for (from, to) in (0..3usize).flat_map(|from| (0..3).map(move |to| (from, to))) {
        let (peer, client) = (from.abs_diff(to) < 2, (from == 0) == (to == 0) || to == 1);
        for (mut caller, is_served) in [
            (End::peer(&stages[from], "a"), peer),
            (End::client(&stages[from].client(Access::Read)), client),
        ] {
            let mut called = End::peer(&stages[to], "b");
            caller.send(called.address, 0, 0);
            until(&mut caller, &mut called, |a, b| a.saw(LinkEvent::Broken) || b.numbers() == [0])
                .await;
            assert_eq!(called.numbers() == [0], is_served, "from stage {from} to stage {to}");
        }
    }
}

#[tokio::test]
async fn bytes_that_are_not_tls_cost_only_their_own_connection() {
    let (_, mut a, mut b) = pair();
    let mut socket = tokio::net::TcpStream::connect(a.address).await.unwrap();
    socket.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    b.send(a.address, 0, 0);
    until(&mut a, &mut b, |a, _| a.numbers() == [0] && a.links.traffic().rejected == 1).await;
    socket.read_to_end(&mut Vec::new()).await.unwrap();
    assert_eq!(a.open(), 1);
}

#[tokio::test]
async fn a_full_queue_drops_frames_and_says_so() {
    let (authority, _, mut b) = pair();
    let limits = Limits { lane_bytes: 1 << 20, ..Limits::default() };
    let mut a = End::at(&authority.issue("a").unwrap(), any_port(), limits);
    (0..10).for_each(|number| a.send(b.address, number, 400_000));
    until(&mut a, &mut b, |_, b| b.numbers() == [0, 1, 2]).await;
    assert!(a.saw(LinkEvent::Broken));
    assert_eq!((a.links.traffic().frames_dropped, a.links.traffic().queued_bytes), (7, 0));
}

#[tokio::test]
async fn an_idle_link_closes_without_an_event() {
    let (authority, _, mut b) = pair();
    let limits = Limits { idle: Duration::from_millis(10), ..Limits::default() };
    let mut a = End::at(&authority.issue("a").unwrap(), any_port(), limits);
    a.send(b.address, 0, 0);
    until(&mut a, &mut b, |a, b| b.numbers() == [0] && (a.open(), b.open()) == (0, 0)).await;
    assert!(!a.saw(LinkEvent::Broken) && !b.saw(LinkEvent::Broken));
}

#[tokio::test]
async fn the_fault_switch_delays_cuts_one_way_and_heals() {
    let (_, mut a, mut b) = pair();
    let slow = Faults {
        sites: vec!["a".into(), "b".into()],
        round_trip_us: vec![vec![0, 40_000], vec![40_000, 0]],
        ..Faults::default()
    };
    let set = |ends: [&mut End; 2], faults: &Faults| {
        ends.into_iter().for_each(|end| end.links.set_faults(Arc::new(faults.clone())));
    };
    set([&mut a, &mut b], &slow);
    let began = Instant::now();
    a.send(b.address, 0, 96);
    until(&mut a, &mut b, |_, b| b.numbers() == [0]).await;
    assert!(began.elapsed() >= Duration::from_millis(100), "two round trips to dial, then one way");
    assert_eq!(b.links.traffic().wan_bytes, 100);

    let cut = Cut { peers: [a.address].into(), one_way: true, ..Cut::default() };
    set([&mut a, &mut b], &Faults { cuts: vec![cut], ..slow.clone() });
    a.send(b.address, 1, 0);
    b.send(a.address, 2, 0);
    until(&mut a, &mut b, |a, _| a.numbers() == [2]).await;
    set([&mut a, &mut b], &slow);
    until(&mut a, &mut b, |a, _| a.saw(LinkEvent::Broken)).await;
    a.send(b.address, 3, 0);
    until(&mut a, &mut b, |_, b| b.numbers().len() == 2).await;
    assert_eq!(b.numbers(), [0, 3]);
}

#[tokio::test]
async fn the_fault_switch_delays_a_clients_frames_and_keeps_their_order() {
    let (authority, _, mut b) = pair();
    let (credentials, site) = (authority.client(Access::Write), Some("a".into()));
    let links = Links::of_client(&credentials, site, Limits::default()).unwrap();
    let mut client = End { links, address: any_port(), arrivals: Vec::new() };
    let set = |ends: [&mut End; 2], us: u32| {
        let (sites, round_trip_us) = (vec!["a".into(), "b".into()], vec![vec![0, us], vec![us, 0]]);
        let faults = Arc::new(Faults { sites, round_trip_us, ..Faults::default() });
        ends.into_iter().for_each(|end| end.links.set_faults(faults.clone()));
    };
    set([&mut client, &mut b], 40_000);
    let began = Instant::now();
    client.send(b.address, 0, 0);
    until(&mut client, &mut b, |_, b| b.numbers() == [0]).await;
    assert!(began.elapsed() >= Duration::from_millis(100), "two round trips to dial, then one way");

    let began = Instant::now();
    client.send(b.address, 1, 0);
    set([&mut client, &mut b], 0);
    client.send(b.address, 2, 0);
    until(&mut client, &mut b, |_, b| b.numbers().len() > 1).await;
    assert!(began.elapsed() >= Duration::from_millis(20));
    until(&mut client, &mut b, |_, b| b.numbers() == [0, 1, 2]).await;
}

#[tokio::test]
async fn a_sole_peers_key_ends_as_its_fabric_grows_and_its_tokens_once_that_is_finished() {
    let mut authority = Authority::generate().unwrap();
    authority.let_act_alone("a");
    let (mut copy, first) = (End::peer(&authority, "a"), authority.client(Access::Read));
    authority.grow("b").unwrap();
    let grown = authority.clone();
    // A rotation that begins meanwhile still draws a key, and shuts nobody out yet.
    authority.begin_rotation().unwrap();
    assert_ne!(authority.token(Access::Read), grown.token(Access::Read));
    for issuer in [&grown, &authority] {
        let mut peer = End::peer(issuer, "b");
        for mut caller in [End::client(&first), End::peer(&grown, "a")] {
            peer.arrivals.clear();
            caller.send(peer.address, 1, 0);
            until(&mut peer, &mut caller, |peer, _| peer.numbers() == [1]).await;
        }
        copy.arrivals.clear();
        copy.send(peer.address, 2, 0);
        until(&mut peer, &mut copy, |_, copy| copy.saw(LinkEvent::Broken)).await;
        assert_eq!(peer.numbers(), [1]);
    }
    authority.finish_rotation().unwrap();
    let last = authority.issue("a").unwrap();
    assert!(!last.may_act_alone && last.first_joiner.is_none());
    assert_eq!(last.tokens.access(first.token.as_bytes()), None);
}
