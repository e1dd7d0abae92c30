//! The role against followers on model hosts, which restart slowly, lose power and come back.

mod ways_out;

use selvedge_role::{Call, Env, Input, Registry, Result, State};
use selvedge_rollout::{
    Action, Description, Follower, Installed, Look, Phase, Plan, Program, Programs, Release,
    Report, Rollout, Runs, Signed, Trouble, Watched,
};
use selvedge_types::request::CallId;
use selvedge_types::token::Principal;
use selvedge_types::{Duration, Generation, Hash, Probe, Rng};
use serde::de::DeserializeOwned;
use serde_json::Value;
use std::collections::BTreeMap;

const SITES: usize = 5;
const STEP_MS: u64 = 500;

fn release(serial: u64) -> Signed {
    let hash = Hash::of(b"");
    let programs = vec![Program { machine: Some(62), file: hash, digest: hash, bytes: 0 }];
    Signed::new(&Release { fabric: 7, serial, programs }, |it| Ok::<_, ()>(it.into())).unwrap()
}

fn with_kinds(kinds: &[(&str, u32)]) -> Description {
    Description {
        kinds: kinds.iter().map(|it| (it.0.into(), it.1)).collect(),
        ..Default::default()
    }
}

/// It has one peer.
#[derive(Default)]
struct Host {
    follower: Follower,
    /// The serial of what its peer runs, and its steps since that began.
    runs: u64,
    steps: u64,
    /// When its peer serves again.
    up_at: u64,
    /// Whether that is because it has changed its program, other than to go back from its own failure.
    is_changing: bool,
    switches_at: Option<u64>,
    has_full_disk: bool,
    ignores_rollouts: bool,
    /// When it last resumed roles.
    resumed_at: u64,
    /// Until then a process that it has replaced is still stopping.
    lingers_until: u64,
    long_requests: usize,
    /// How long a download keeps its peer from stopping, and when that ends. It says nothing meanwhile.
    download_ms: u64,
    drains_until: u64,
    /// How its trial is about to fail.
    failure: Option<String>,
    /// Whether its last looks have made it give up its trial.
    goes_back: bool,
    /// The release whose signature it does not know.
    refuses: Option<u64>,
    cannot_save: bool,
    /// Whether its peer exits at once under any build, and has been removed.
    has_dead_peer: bool,
    is_crowded: bool,
    files: Vec<u64>,
}

impl Host {
    fn start(&mut self, n: usize, programs: Programs) {
        (self.runs, self.switches_at) = (programs.current().serial, None);
        self.follower = Follower::new(format!("h{n}"), programs);
    }
}

struct World {
    state: State,
    now_ms: u64,
    rng: Rng,
    hosts: Vec<Host>,
    plan: Plan,
    /// Of 100 runs, how many fail under the old build and the new.
    failures: [u64; 2],
    /// Whether the new one is of a later release, whose peers talk only to each other.
    is_switch: bool,
    /// The kinds of the releases that have any, with their versions.
    kinds: BTreeMap<u64, Vec<(&'static str, u32)>>,
    /// The release whose peers reach nobody.
    deaf: Option<u64>,
    /// How long a peer that is back has no roles.
    probation_ms: u64,
}

impl World {
    fn new(seed: u64, failures: [u64; 2]) -> World {
        let mut world = World::at_rest(seed, failures);
        world
            .call(Rollout::of_fabric().start(release(1), Some("s3".into()), 30_000, false))
            .unwrap();
        world
    }

    fn at_rest(seed: u64, failures: [u64; 2]) -> World {
        let mut hosts = Vec::from_iter((0..2 * SITES).map(|_| Host::default()));
        hosts.iter_mut().enumerate().for_each(|(n, it)| it.start(n, Programs::default()));
        let (state, plan, is_switch, kinds, deaf, probation_ms) = Default::default();
        let (now_ms, rng) = (1 << 40, Rng::new(seed));
        let mut world = World {
            state,
            now_ms,
            rng,
            hosts,
            plan,
            failures,
            is_switch,
            kinds,
            deaf,
            probation_ms,
        };
        (0..20).for_each(|_| world.step());
        world
    }

    /// A later release has been shipped, and has the operator's consent.
    fn before_a_switch(seed: u64) -> World {
        let mut world = World { is_switch: true, ..World::new(seed, [0, 0]) };
        (0..20).for_each(|_| world.step());
        let phase = &world.plan.trial.as_ref().unwrap().phase;
        assert!(matches!(phase, Phase::Halted(why) if why.contains("later release")));
        world.call(Rollout::of_fabric().resume(true)).unwrap();
        world
    }

    fn call<T: DeserializeOwned>(&mut self, call: Call<T>) -> Result<T> {
        let (it, probe, wall_ms) = (call.into_invocation()?, Probe::default(), self.now_ms);
        let env = Env {
            role: &it.role,
            generation: Generation(1),
            wall_ms,
            seed: 0,
            state_bytes: 0,
            restored_in: 0,
            probe: &probe,
            client: Some(&Principal::Admin),
        };
        let id = CallId::Session { stamp: wall_ms, session: self.rng.u64(), seq: 0 };
        let input = Input::Call { id: &id, method: &it.method, args: &it.args };
        let turn = Registry::default().with_role::<Rollout>().turn(&self.state, &env, input);
        for (key, value) in turn.writes {
            match value {
                Some(value) => self.state.insert(key[..].into(), value),
                None => self.state.remove(&key[..]),
            };
        }
        Call::decode_reply(&turn.reply.unwrap().unwrap().1?)
    }

    fn step(&mut self) {
        self.now_ms += STEP_MS;
        for at in 0..self.hosts.len() {
            let (now_ms, host) = (self.now_ms, &mut self.hosts[at]);
            if host.switches_at.take_if(|it| *it <= now_ms).is_some() {
                host.runs = host.follower.programs().current().serial;
            }
            if host.up_at <= now_ms && host.switches_at.is_none() && !host.ignores_rollouts {
                self.report(at);
                self.act(at);
            }
            let changing = self.hosts.iter().enumerate();
            let mut sites = changing
                .filter(|it| it.1.is_changing && it.1.up_at > now_ms)
                .map(|it| it.0 % SITES);
            let first = sites.next();
            assert!(sites.all(|it| Some(it) == first), "two sites change at once");
        }
    }

    fn report(&mut self, at: usize) {
        let runs = self.hosts[at].runs;
        let is_in_reach = |it: &&Host| {
            (it.up_at <= self.now_ms || it.drains_until > self.now_ms)
                && (!self.is_switch || it.runs == runs)
                && self.deaf != Some(it.runs)
        };
        let is_down = |it: &Host| it.up_at > self.now_ms && it.drains_until <= self.now_ms;
        let down = self.hosts.iter().enumerate().filter(|it| is_down(it.1));
        let down = Vec::from_iter(down.map(|it| format!("h{}", it.0)));
        let (fabric_up, host) =
            (self.hosts.iter().filter(is_in_reach).count(), &mut self.hosts[at]);
        let (is_deaf, is_settling) =
            (self.deaf == Some(runs), self.now_ms < host.up_at + self.probation_ms);
        (host.steps, host.is_changing) = (host.steps + u64::from(!is_settling), false);
        let (kind, method, failed) =
            ("index".into(), "record".into(), self.failures[usize::from(runs == 1)]);
        let look = Look {
            site: format!("s{}", at % SITES),
            is_up: true,
            long_requests: host.long_requests,
            fabric_up,
            is_ready: !is_deaf,
            is_crowded: host.is_crowded,
            shortage: (fabric_up < 2 * SITES).then(|| "a host is down".into()),
            methods: vec![Runs {
                kind,
                method,
                all: 100 * host.steps,
                failed: failed * host.steps,
                refused: 0,
            }],
            ..Look::default()
        };
        let peer = Watched {
            name: format!("h{at}"),
            file: host.follower.programs().current().file().map(|_| runs),
            is_replaced: host.lingers_until > self.now_ms,
            look: Some(look),
        };
        let dead = Watched { name: format!("dead{at}"), look: None, ..peer.clone() };
        let idle = Vec::from_iter(host.has_dead_peer.then(|| dead.name.clone()));
        let peers = Vec::from_iter([peer].into_iter().chain(host.has_dead_peer.then_some(dead)));
        let now = Duration::from_millis(self.now_ms);
        let (serial, failure) = (host.follower.programs().current().serial, host.failure.take());
        let has_failed = failure.is_some() || is_deaf;
        let report = host.follower.on_looks(now, peers, failure);
        host.goes_back = has_failed && host.follower.programs().current().serial < serial;
        let report = Report { down, idle, is_settling, ..report };
        let plan = (!is_deaf && (!self.is_switch || fabric_up > SITES))
            .then(|| self.call(Rollout::of_fabric().report(report)).unwrap());
        self.hosts[at].follower.on_plan(plan.as_ref());
        self.plan = plan.unwrap_or(self.plan.clone());
    }

    fn act(&mut self, at: usize) {
        while let Some(action) = self.hosts[at].follower.poll() {
            let other = &self.hosts[self.rng.below(2 * SITES as u64) as usize];
            let is_later =
                self.is_switch && other.up_at <= self.now_ms && other.runs > self.hosts[at].runs;
            let word = other.follower.programs().base.release.clone().filter(|_| is_later);
            let host = &mut self.hosts[at];
            match action {
                Action::Save if host.cannot_save => {
                    host.follower.on_unsaved("it is read-only".into())
                }
                Action::Note(_) | Action::Save => {}
                Action::Keep(files) => host.files = files,
                Action::Fetch(it) if host.refuses == Some(it.serial()) => {
                    host.follower.on_fetched(Err(Trouble::Refuses("it is not signed".into())));
                }
                Action::Fetch(_) if host.has_full_disk => {
                    host.follower.on_fetched(Err(Trouble::Fetching("its disk is full".into())));
                }
                Action::Fetch(it) => host.follower.on_fetched(Ok(Installed {
                    serial: it.serial(),
                    digest: Some(Hash::of(b"")),
                    description: Description {
                        wire_version: self.is_switch.into(),
                        ..with_kinds(self.kinds.get(&it.serial()).map_or(&[], |it| it))
                    },
                    release: Some(it),
                })),
                Action::Replace(_) => {
                    assert!(!self.is_switch, "a later release was taken in a turn");
                    (host.runs, host.steps) = (host.follower.programs().current().serial, 0);
                    // Some are silent for long enough to count as away.
                    let takes = if self.rng.one_in(5) { 45_000 } else { self.rng.below(4000) };
                    host.drains_until = self.now_ms + host.download_ms;
                    host.is_changing = !std::mem::take(&mut host.goes_back);
                    host.up_at = host.drains_until + takes;
                }
                Action::Switch(wait) => {
                    host.switches_at = Some(self.now_ms + wait.as_millis() as u64)
                }
                Action::Resume(attempt, _) => {
                    host.resumed_at = self.now_ms;
                    host.follower.on_resumed(attempt);
                }
                Action::Enquire => word.into_iter().for_each(|it| host.follower.on_word(it)),
            }
        }
    }

    /// Sites lose power at random for a while, and then all is calm.
    fn run(&mut self) {
        for step in 0..2000 {
            if step < 400 && self.rng.one_in(150) {
                let (site, until) =
                    (self.rng.below(SITES as u64) as usize, self.now_ms + self.rng.below(60_000));
                self.hosts
                    .iter_mut()
                    .skip(site)
                    .step_by(SITES)
                    .for_each(|it| it.up_at = it.up_at.max(until));
            }
            self.step();
            let is_calm = self.hosts.iter().all(|it| it.up_at <= self.now_ms);
            if step > 400 && is_calm && self.plan.turn.is_none() && self.plan.waits_for.is_none() {
                break;
            }
        }
        (0..10).for_each(|_| self.step());
    }

    fn sites_on_trial(&self) -> Vec<usize> {
        Vec::from_iter(
            (0..SITES)
                .filter(|site| self.hosts.iter().skip(*site).step_by(SITES).any(|it| it.runs == 1)),
        )
    }
}

#[test]
fn a_build_that_fails_no_more_than_the_old_one_reaches_every_host_a_site_at_a_time() {
    for seed in 0..12 {
        let mut world = World::new(seed, [seed % 3 * 5, seed % 3 * 6]);
        assert!(world.call(Rollout::of_fabric().finish()).is_err());
        world.run();
        assert!(world.hosts.iter().all(|it| it.runs == 1), "seed {seed}: {:?}", world.plan);
        world.call(Rollout::of_fabric().finish()).unwrap();
        let again = world.call(Rollout::of_fabric().start(release(1), None, 0, false));
        assert!(again.unwrap_err().to_string().contains("signed before"));
    }
}

#[test]
fn a_build_that_fails_more_gets_no_further_than_the_canary_and_is_undone() {
    for seed in 0..12 {
        let mut world = World::new(seed, [seed % 2 * 5, 2 + seed % 2 * 10]);
        world.run();
        assert!(
            matches!(world.plan.trial.as_ref().unwrap().phase, Phase::Halted(_)),
            "seed {seed}"
        );
        assert_eq!(world.sites_on_trial(), [3], "seed {seed}");
        world.call(Rollout::of_fabric().undo()).unwrap();
        world.run();
        assert_eq!(world.plan.trial.as_ref().unwrap().phase, Phase::Undone, "seed {seed}");
        assert!(world.sites_on_trial().is_empty(), "seed {seed}");
        assert!(world.hosts.iter().any(|it| it.resumed_at > 0), "seed {seed}");
    }
}

#[test]
fn roles_are_resumed_after_the_last_process_of_an_undone_build_has_ended() {
    for is_away in [false, true] {
        let mut world = World::new(3, [0, 50]);
        world.run();
        let (end, host) = (world.now_ms + 200_000, &mut world.hosts[8]);
        *(if is_away { &mut host.up_at } else { &mut host.lingers_until }) = end;
        world.hosts[3].start(3, Programs::default());
        world.call(Rollout::of_fabric().undo()).unwrap();
        (0..600).for_each(|_| world.step());
        assert_eq!(world.plan.trial.as_ref().unwrap().phase, Phase::Undone);
        assert!(world.sites_on_trial().is_empty());
        assert!(world.hosts.iter().any(|it| it.resumed_at >= end), "away: {is_away}");
    }
}

#[test]
fn a_host_that_cannot_fetch_holds_up_no_other_and_catches_up_after_the_finish() {
    let mut world = World::new(1, [0, 0]);
    world.hosts[0].has_full_disk = true;
    world.run();
    assert_eq!(world.hosts.iter().position(|it| it.runs == 1), Some(1));
    world.call(Rollout::of_fabric().finish()).unwrap();
    world.hosts[0].has_full_disk = false;
    world.run();
    assert!(world.hosts.iter().all(|it| it.runs == 1));
}

#[test]
fn all_hosts_switch_at_one_moment_and_none_before_every_peer_can() {
    let mut world = World::before_a_switch(1);
    for hindrance in [0, 1] {
        (world.hosts[4].ignores_rollouts, world.hosts[4].up_at) =
            (hindrance == 0, hindrance * u64::MAX);
        (0..200).for_each(|_| world.step());
        assert!(world.sites_on_trial().is_empty() && world.plan.waits_for.is_some());
    }
    world.hosts[4].up_at = 0;
    assert!((0..20).any(|_| (world.step(), !world.sites_on_trial().is_empty()).1));
    assert!(world.hosts.iter().all(|it| it.runs == 1));
    world.call(Rollout::of_fabric().finish()).unwrap();
    assert!(world.call(Rollout::of_fabric().undo()).is_err());
}

#[test]
fn a_switch_waits_for_a_long_request_but_not_for_ever() {
    let mut world = World::before_a_switch(1);
    world.hosts[4].long_requests = 1;
    for (steps, sites) in [(230, 0), (30, SITES)] {
        (0..steps).for_each(|_| world.step());
        assert_eq!(world.sites_on_trial().len(), sites);
    }
}

#[test]
fn a_rollout_that_starts_just_after_the_decision_splits_no_fabric() {
    let mut world = World::before_a_switch(1);
    for at in (0..2 * SITES).cycle() {
        if world.plan.finished.is_some() {
            break;
        }
        world.now_ms += 100;
        world.report(at);
        world.act(at);
    }
    assert_eq!(world.hosts.iter().filter(|it| it.switches_at.is_some()).count(), 1);
    world.call(Rollout::of_fabric().start(release(2), None, 0, false)).unwrap();
    assert!((0..20).any(|_| (world.step(), world.hosts.iter().all(|it| it.runs == 1)).1));
}

#[test]
fn a_switch_ends_on_every_host_wherever_it_is_cut_off() {
    for seed in 0..40 {
        let mut world = World::before_a_switch(seed);
        for _ in 0..16 {
            world.step();
            for (n, host) in world.hosts.iter_mut().enumerate() {
                if world.rng.one_in(2 + 3 * seed) {
                    // What it has saved may be lost with the power, if no peer has run that.
                    let is_lost = host.runs == 0 && world.rng.one_in(2);
                    let saved = if is_lost {
                        Programs::default()
                    } else {
                        host.follower.programs().clone()
                    };
                    host.start(n, saved);
                    host.up_at = world.now_ms + world.rng.below(60_000);
                }
            }
            assert!(world.sites_on_trial().is_empty() || world.plan.finished.is_some());
        }
        (0..250).for_each(|_| world.step());
        assert!(world.hosts.iter().all(|it| it.runs == 1), "seed {seed}: {:?}", world.plan);
    }
}

#[test]
fn a_host_admits_only_a_newer_signed_program_for_its_fabric_and_processor() {
    let admit = |it: &Signed, place, floor| it.admit(|text, it| text == it, place, floor).map(drop);
    let (signed, own) = (release(5), (7, Some(62)));
    let altered = Signed { statement: signed.statement.replace(":5", ":6"), ..signed.clone() };
    assert_eq!(admit(&signed, own, 4), Ok(()));
    for (refusal, cause) in [
        (admit(&altered, own, 4), "not signed"),
        (admit(&signed, (8, Some(62)), 4), "another fabric"),
        (admit(&signed, (7, Some(183)), 4), "processor"),
        (admit(&signed, own, 6), "older"),
    ] {
        assert!(refusal.unwrap_err().contains(cause));
    }
}

/// The role's keys and values but its replies, in postcard, while the canary runs a build by itself.
const STATE_1: &[u8] = include_bytes!("../fixtures/format-1/state");
/// What a host and its peers tell each other, which after a switch are of two releases.
const TALK_1: &str = include_str!("../fixtures/format-1/talk.json");

#[test]
fn a_rollout_that_an_earlier_release_has_stored_goes_on() {
    let mut world = World::new(1, [0, 0]);
    (0..30).for_each(|_| world.step());
    let pairs: Vec<(Vec<u8>, Vec<u8>)> = postcard::from_bytes(STATE_1).unwrap();
    world.state = pairs.into_iter().map(|(key, value)| (key[..].into(), value.into())).collect();
    let status = world.call(Rollout::of_fabric().status()).unwrap();
    assert_eq!((status.state(), status.hosts.len()), ("rolling", 2 * SITES));
    assert_eq!(status.plan.trial.unwrap().canary, "s3");
    assert_eq!(status.hosts.iter().filter(|it| it.report.runs == 1).count(), 2);
    world.run();
    assert!(world.hosts.iter().all(|it| it.runs == 1));
    world.call(Rollout::of_fabric().finish()).unwrap();
}

/// It must be read, and be written with every field that it had.
#[test]
fn what_hosts_and_peers_tell_each_other_has_only_gained_fields() {
    fn has_all(new: &Value, old: &Value) -> bool {
        match (new, old) {
            (_, Value::Object(old)) => {
                old.iter().all(|(name, it)| new.get(name).is_some_and(|new| has_all(new, it)))
            }
            (Value::Array(new), Value::Array(old)) => {
                new.len() == old.len() && new.iter().zip(old).all(|it| has_all(it.0, it.1))
            }
            _ => new == old,
        }
    }
    let talk: (Look, Report, Plan, Programs, Release) = serde_json::from_str(TALK_1).unwrap();
    assert!(has_all(&serde_json::to_value(talk).unwrap(), &TALK_1.parse().unwrap()));
}
