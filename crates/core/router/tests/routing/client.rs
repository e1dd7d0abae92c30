use crate::caller::Caller;
use selvedge_net::PathMessage;
use selvedge_router::{Client, ClientConfig, ClientInput, Pressure, Tuning};
use selvedge_types::net::{Endpoint, Frame, LinkEvent, Outgoing, Protocol, Sender, SocketAddr};
use selvedge_types::operation::{Failure, Invocation, Operation};
use selvedge_types::*;
use selvedge_view::{Applicant, Cause, Edit, Follower, RULES, Unshared};
use std::sync::Arc;

/// A client, and one follower that stands for every peer.
struct Bench {
    client: Client,
    fabric: Follower,
    now: Now,
    out: Outputs,
}

fn address(number: u32) -> SocketAddr {
    SocketAddr::from((number.to_be_bytes(), 7000))
}

impl Bench {
    fn new(seeds: &[u32]) -> Bench {
        Bench::tuned(seeds, Tuning::default())
    }

    fn tuned(seeds: &[u32], tuning: Tuning) -> Bench {
        let (views, mut out) = (Arc::new(Unshared), Outputs::default());
        let mut fabric = Follower::new(views.clone(), None, tuning.follow);
        fabric.start_from(Caller::new(12, 4, 16).view);
        let (seeds, site) = (seeds.iter().copied().map(address).collect(), Some("s1".into()));
        let config = ClientConfig { seeds, site, seed: 1, views, probe: Probe::default(), tuning };
        Bench {
            client: Client::new(Now::default(), config, &mut out),
            fabric,
            now: Now::default(),
            out,
        }
    }

    fn input(&mut self, input: ClientInput) -> Time {
        self.client.handle(self.now, input, &mut self.out);
        self.client.flush(self.now, &mut self.out)
    }

    fn sent(&mut self, protocol: Protocol) -> Vec<Outgoing> {
        for sent in &mut self.out.sends {
            let envelope = sent.frame.open().unwrap();
            if let (Protocol::Path, Ok(PathMessage::Forward(it))) =
                (envelope.protocol, envelope.message())
            {
                (sent.to, sent.frame) = (it.to, it.inner(sent.frame.body.clone()));
            }
        }
        self.out
            .sends
            .extract_if(.., |sent| sent.frame.open().unwrap().protocol == protocol)
            .collect()
    }

    /// Lets the peer at `from` act, and gives the client what it sends.
    fn peer(&mut self, from: Endpoint, act: impl FnOnce(&mut Follower, &mut Cx)) {
        let (mut out, rng, probe) = (Outputs::default(), &mut Rng::new(0), &Probe::default());
        let (now, sender) = (self.now.time, Sender::default());
        act(&mut self.fabric, &mut Cx { now, wall_ms: 0, sender, rng, probe, out: &mut out });
        for sent in out.sends {
            self.input(ClientInput::Frame { from, frame: sent.frame, pressure: Pressure::at(now) });
        }
    }

    /// Delivers the client's last request for a view, and returns whom it was for.
    fn serve(&mut self) -> Endpoint {
        let Outgoing { to, frame, .. } = self.sent(Protocol::Follow).pop().unwrap();
        let from = Endpoint::Client(ClientId(1));
        self.peer(to, |peer, cx| {
            peer.on_frame(cx, from, frame.open().unwrap(), Bytes::new()).unwrap()
        });
        to
    }
}

fn call() -> ClientInput {
    let role = RoleId::new("list", 0).unwrap();
    let invocation = Invocation { role, method: "m".into(), args: Bytes::new() };
    ClientInput::Submit { op: OpId(1), operation: Operation::Call { invocation, key: None } }
}

#[test]
fn a_client_passes_over_a_dead_seed_and_then_rests() {
    let mut bench = Bench::new(&[99, 3]);
    bench.input(ClientInput::Link { to: Endpoint::Peer(address(99)), event: LinkEvent::Refused });
    assert_eq!(bench.serve(), Endpoint::Peer(address(3)));
    assert!(bench.client.view().is_some());
    assert_eq!((bench.input(ClientInput::Tick), bench.out.sends.len()), (Time::NEVER, 0));
}

#[test]
fn a_client_that_keeps_links_warms_one_trunk_after_another() {
    let period = Duration::from_secs(6);
    let tuning = Tuning { keep_links: Some(period), least_trunk_peers: 1, ..Tuning::default() };
    let mut bench = Bench::tuned(&[0], tuning);
    bench.serve();
    let (end, mut warmed) = (bench.now.time + period, Vec::new());
    while bench.now.time < end {
        let now = bench.now.time;
        bench.now.time = bench.input(ClientInput::Tick);
        for sent in bench.sent(Protocol::Path) {
            let Ok(PathMessage::Ping { trunk, .. }) = sent.frame.open().unwrap().message() else {
                panic!("{sent:?}")
            };
            warmed.push((now, trunk.unwrap()));
        }
    }
    // Each trunk has an end and a spare.
    assert_eq!(warmed.len(), 6);
    warmed.dedup();
    assert!(warmed.windows(2).all(|pair| pair[1].0 - pair[0].0 >= period / 4));
    assert_eq!(Vec::from_iter(warmed.iter().map(|it| it.1.0)), [0, 2, 3]);
}

#[test]
fn a_waiting_call_is_redirected_as_soon_as_the_clients_site_has_the_view() {
    let mut bench = Bench::new(&[0]);
    bench.serve();
    bench.input(call());
    let view = bench.client.view().unwrap().clone();
    let nearby = bench.serve();
    assert_eq!(view.member(view.peer_at(nearby).unwrap()).unwrap().site, SiteId(1));

    let role = RoleId::new("list", 0).unwrap();
    let (peer, incarnation) = (view.owner(&role).unwrap(), Incarnation(1));
    let (change, next) = view.prepare(vec![Edit::Down { peer, incarnation, cause: Cause::Silent }]);
    bench.out.sends.clear();
    bench.peer(nearby, |peer, cx| peer.adopt(cx, change.encode()));
    let heir = next.endpoint(next.owner(&role).unwrap());
    assert!(bench.sent(Protocol::Request).iter().any(|sent| Some(sent.to) == heir));
}

#[test]
fn a_client_that_reaches_nobody_refuses_and_survives_a_bad_frame() {
    let mut bench = Bench::new(&[99]);
    let frame = Frame { head: Bytes::from_static(&[1, 1, 0, 0, 255]), body: Bytes::new() };
    bench.input(ClientInput::Frame {
        from: Endpoint::Peer(address(99)),
        frame,
        pressure: Pressure::at(bench.now.time),
    });
    assert!(matches!(bench.out.events[..], [Event::Note(Severity::Warning, _)]));
    let mut due = bench.input(call());
    while bench.out.outcomes.is_empty() {
        bench.now.time = due;
        due = bench.input(ClientInput::Tick);
    }
    assert!(matches!(bench.out.outcomes[..], [(OpId(1), Err(Failure::Refused { .. }))]));
}

#[test]
fn an_idle_client_learns_of_a_kind_that_came_after_its_view() {
    let mut bench = Bench::new(&[0]);
    let seed = bench.serve();
    let applicant = Box::new(Applicant {
        name: "upgraded".into(),
        site: "s0".into(),
        address: address(50),
        weight: 1,
        kinds: vec!["new".into()],
    });
    let (incarnation, trust_level) = (Incarnation(1), TrustLevel::Trusted);
    let admit =
        Edit::Admit { applicant, incarnation, predecessor: None, trust_level, rules: RULES };
    let (change, next) = bench.client.view().unwrap().prepare(vec![admit]);
    assert!(next.runs_kind("new"));
    bench.peer(seed, |peer, cx| peer.adopt(cx, change.encode()));

    let role = RoleId::new("new", 0).unwrap();
    let operation = Operation::Query(Invocation { role, method: "m".into(), args: Bytes::new() });
    bench.input(ClientInput::Submit { op: OpId(1), operation });
    assert!(!bench.out.sends.is_empty(), "nothing would ever bring it a newer view");
    bench.serve();
    assert!(bench.client.view().unwrap().runs_kind("new"));
}

#[test]
fn a_seed_is_not_asked_for_a_second_snapshot_until_its_link_fails() {
    let mut bench = Bench::new(&[0]);
    bench.sent(Protocol::Follow);
    let asks_in = |bench: &mut Bench, seconds| {
        for _ in 0..seconds * 10 {
            bench.now.time = bench.now.time + Duration::from_millis(100);
            bench.input(ClientInput::Tick);
        }
        bench.sent(Protocol::Follow).len()
    };
    assert_eq!(asks_in(&mut bench, 8), 0);
    bench.input(ClientInput::Link { to: Endpoint::Peer(address(0)), event: LinkEvent::Broken });
    assert_eq!(asks_in(&mut bench, 1), 1);
}
