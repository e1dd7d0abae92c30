//! A router, a view that the test edits, and the requests that the router has sent.

use selvedge_router::{Router, Tuning};
use selvedge_types::net::{Sender, SocketAddr};
use selvedge_types::operation::{Operation, Outcome};
use selvedge_types::request::{Answer, Heat, Reach, Request, RequestKind, Response};
use selvedge_types::*;
use selvedge_view::{Applicant, Cause, Edit, Founding, Grace, RULES, View};
use std::sync::Arc;

#[derive(Clone, Debug)]
pub struct Sent {
    pub to: PeerId,
    pub request: Request,
    pub body: Bytes,
}

pub struct Caller {
    pub router: Router,
    pub view: Arc<View>,
    pub now: Time,
    /// What every answer says of its sender's load.
    pub shed_below: u16,
    pub send_interval_ms: u16,
    pub delay_ms: u16,
    /// The peer whose router it is.
    pub me: Option<PeerId>,
    rng: Rng,
    out: Outputs,
}

/// Site `n` is 20n ms away from the caller, who is at site 0.
pub fn round_trip(view: &View, peer: PeerId) -> Duration {
    Duration::from_millis(20) * view.member(peer).unwrap().site.0.into()
}

impl Caller {
    pub fn new(peers: u32, sites: u32, slots: u32) -> Caller {
        Caller::named(peers, sites, slots, |number| format!("p{number}"))
    }

    pub fn named(peers: u32, sites: u32, slots: u32, name: fn(u32) -> String) -> Caller {
        let applicant = |number: u32| Applicant {
            name: name(number).into(),
            site: format!("s{}", number % sites).into(),
            address: SocketAddr::from((number.to_be_bytes(), 7000)),
            weight: 1,
            kinds: vec!["list".into()],
        };
        let admit = |number| Edit::Admit {
            applicant: Box::new(applicant(number)),
            incarnation: Incarnation(1),
            predecessor: None,
            trust_level: TrustLevel::Trusted,
            rules: RULES,
        };
        let (members, grace) = ((0..peers).map(applicant).collect(), Grace::default());
        let founding = Founding { fabric: FabricId(1), slots, members, declared: vec![], grace };
        let (view, mut rng) = (Arc::new(View::found(founding).unwrap()), Rng::new(1));
        let router = Router::new(&mut rng, Some("s0".into()), Tuning::default());
        let mut caller = Caller {
            router,
            view,
            now: Time(1),
            shed_below: 0,
            send_interval_ms: 0,
            delay_ms: 0,
            me: None,
            rng,
            out: Outputs::default(),
        };
        caller.edit((0..peers).map(admit).collect());
        caller
    }

    /// The same, once the router has measured every site.
    pub fn warm(peers: u32, sites: u32, slots: u32) -> Caller {
        let mut caller = Caller::new(peers, sites, slots);
        for number in 0..50u8 {
            caller.submit(Operation::Get(Hash::of(&[number])));
            let (start, mut sent) = (caller.now, caller.all_sent());
            sent.sort_by_key(|sent| round_trip(&caller.view, sent.to));
            for sent in sent {
                caller.now = start + round_trip(&caller.view, sent.to);
                let response = if sent.request.kind == RequestKind::Ping {
                    Response::Pong
                } else {
                    Response::Chunk
                };
                caller.answer_with(&sent, response, vec![number].into());
            }
            assert!(caller.outcome().is_some());
        }
        caller
    }

    /// Replaces the router.
    pub fn restart(&mut self, tuning: Tuning) {
        self.router = Router::new(&mut self.rng, Some("s0".into()), tuning);
        self.edit(Vec::new());
    }

    pub fn act(&mut self, act: impl FnOnce(&mut Router, &mut Cx)) {
        let (rng, out, probe) = (&mut self.rng, &mut self.out, &Probe::default());
        let sender = Sender { peer: self.me, ..Sender::default() };
        act(&mut self.router, &mut Cx { now: self.now, wall_ms: 1000, sender, rng, probe, out });
    }

    pub fn edit(&mut self, edits: Vec<Edit>) {
        self.view = Arc::new(self.view.prepare(edits).1);
        let view = self.view.clone();
        self.act(|router, cx| router.on_view(cx, view));
    }

    pub fn mark_down(&mut self, peer: PeerId) {
        self.edit(vec![Edit::Down { peer, incarnation: Incarnation(1), cause: Cause::Silent }]);
    }

    pub fn submit(&mut self, operation: Operation) {
        self.act(|router, cx| router.submit(cx, OpId(0), operation));
    }

    pub fn wait(&mut self, ms: u64) {
        let end = self.now + Duration::from_millis(ms);
        while self.router.deadline() <= end {
            self.now = self.now.max(self.router.deadline());
            self.act(Router::tick);
        }
        self.now = end;
    }

    pub fn all_sent(&mut self) -> Vec<Sent> {
        let read = |sent: net::Outgoing| {
            let (to, body) = (self.view.peer_at(sent.to).unwrap(), sent.frame.body.clone());
            Sent { to, request: sent.frame.open().unwrap().message().unwrap(), body }
        };
        self.out.sends.drain(..).map(read).collect()
    }

    /// Takes what the router has sent to the clients that it gathers.
    pub fn answers(&mut self) -> Vec<Answer> {
        let sent = self.out.sends.extract_if(.., |it| matches!(it.to, net::Endpoint::Client(_)));
        sent.map(|sent| sent.frame.open().unwrap().message().unwrap()).collect()
    }

    /// Takes the words of heat that the router has sent, and drops all else.
    pub fn heats(&mut self) -> Vec<(net::Endpoint, Heat, Reach)> {
        let read = |sent: net::Outgoing| match sent.frame.open().unwrap().message() {
            Ok(Answer { response: Response::Heat(heat, reach), .. }) => {
                Some((sent.to, heat, reach))
            }
            _ => None,
        };
        self.out.sends.drain(..).filter_map(read).collect()
    }

    /// Gives the router another peer's word.
    pub fn hear_of(&mut self, heat: Heat, reach: Reach) {
        let (to, request) = (PeerId(0), Request::new(OpId(0), RequestKind::Ping));
        self.answer(&Sent { to, request, body: Bytes::new() }, Response::Heat(heat, reach));
    }

    /// The requests since the last look, without pings and gatherers' counts.
    pub fn drain(&mut self) -> Vec<Sent> {
        let is_aside =
            |it: &Sent| matches!(it.request.kind, RequestKind::Ping | RequestKind::Batch { .. });
        self.all_sent().into_iter().filter(|sent| !is_aside(sent)).collect()
    }

    #[track_caller]
    pub fn sent<const COUNT: usize>(&mut self) -> [Sent; COUNT] {
        self.drain().try_into().expect("another number of requests was sent")
    }

    /// Answers in the epoch that was asked about.
    pub fn answer(&mut self, sent: &Sent, response: Response) {
        self.answer_with(sent, response, Bytes::new());
    }

    pub fn answer_with(&mut self, sent: &Sent, response: Response, body: Bytes) {
        self.answer_as(Some(sent.to), sent, response, body);
    }

    /// An answer from the address that was asked, by the process that is listed as `peer`, if at all.
    pub fn answer_as(
        &mut self,
        peer: Option<PeerId>,
        sent: &Sent,
        response: Response,
        body: Bytes,
    ) {
        let from = self.view.endpoint(sent.to).unwrap();
        let sender = Sender {
            peer,
            view: self.view.version(),
            shed_below: self.shed_below,
            send_interval_ms: self.send_interval_ms,
            delay_ms: self.delay_ms,
            ..Sender::default()
        };
        let answer = Answer { op: sent.request.op, epoch: sent.request.epoch, response };
        self.act(|router, cx| router.on_answer(cx, from, sender, answer, body));
    }

    pub fn outcome(&mut self) -> Option<Outcome> {
        self.router.poll().map(|(_, outcome)| outcome)
    }
}
