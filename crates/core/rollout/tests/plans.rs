//! The role against model hosts, which restart slowly, lose power and come back.

use selvedge_role::{Call, Env, Input, Registry, Result, State};
use selvedge_rollout::{Phase, Plan, Program, Release, Report, Rollout, Runs, Signed, Trouble};
use selvedge_types::request::CallId;
use selvedge_types::token::Principal;
use selvedge_types::{Generation, Hash, Probe, Rng};
use serde::de::DeserializeOwned;

const SITES: usize = 5;
const STEP_MS: u64 = 500;

fn release(serial: u64) -> Signed {
    let hash = Hash::of(b"");
    let programs = vec![Program { machine: Some(62), file: hash, digest: hash, bytes: 0 }];
    Signed::new(&Release { fabric: 7, serial, programs }, |it| Ok::<_, ()>(it.into())).unwrap()
}

#[derive(Default)]
struct Host {
    report: Report,
    /// When its peers serve again.
    up_at: u64,
    /// Whether that is because it has taken a turn.
    is_changing: bool,
}

struct World {
    state: State,
    now_ms: u64,
    rng: Rng,
    hosts: Vec<Host>,
    plan: Plan,
    /// Of 100 runs, how many fail under the old build and the new.
    failures: [u64; 2],
}

impl World {
    fn new(seed: u64, failures: [u64; 2]) -> World {
        let host = |n: usize| {
            let (name, site) = (format!("h{n}"), format!("s{}", n % SITES));
            let report = Report { peers: vec![name.clone()], name, site, ..Report::default() };
            Host { report, ..Host::default() }
        };
        let (state, plan, hosts) =
            (State::new(), Plan::default(), (0..2 * SITES).map(host).collect());
        let mut world =
            World { state, now_ms: 1 << 40, rng: Rng::new(seed), hosts, plan, failures };
        (0..20).for_each(|_| world.step());
        world
            .call(Rollout::of_fabric().start(release(1), Some("s3".into()), 30_000, false))
            .unwrap();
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
            let is_short = self.hosts.iter().any(|it| it.up_at > self.now_ms);
            let host = &mut self.hosts[at];
            if host.up_at > self.now_ms {
                continue;
            }
            let (kind, method) = ("index".into(), "record".into());
            let failed = self.failures[host.report.runs as usize];
            Runs { kind, method, all: 100, failed, refused: 0 }.add_to(&mut host.report.methods);
            (host.report.is_ready, host.is_changing) = (true, false);
            host.report.is_prepared = host.report.trouble.is_none();
            host.report.shortage = is_short.then(|| "a host is down".into());
            let report = host.report.clone();
            self.plan = self.call(Rollout::of_fabric().report(report)).unwrap();
            let (host, target) = (&mut self.hosts[at], self.plan.target_serial());
            host.report.attempt = self.plan.attempt;
            if self.plan.is_turn_of(&host.report.name) && host.report.runs != target {
                (host.report.runs, host.report.methods) = (target, Vec::new());
                // Some are silent for long enough to count as away.
                let takes = if self.rng.one_in(5) { 45_000 } else { self.rng.below(4000) };
                (host.up_at, host.is_changing) = (self.now_ms + takes, true);
            }
            let mut changing =
                self.hosts.iter().filter(|it| it.is_changing && it.up_at > self.now_ms);
            let first = changing.next().map(|it| &it.report.site);
            assert!(changing.all(|it| Some(&it.report.site) == first), "two sites change at once");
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

    fn sites_on_trial(&self) -> Vec<&str> {
        let on_trial = self.hosts.iter().filter(|it| it.report.runs == 1);
        std::collections::BTreeSet::from_iter(on_trial.map(|it| &it.report.site[..]))
            .into_iter()
            .collect()
    }
}

#[test]
fn a_build_that_fails_no_more_than_the_old_one_reaches_every_host_a_site_at_a_time() {
    for seed in 0..12 {
        let mut world = World::new(seed, [seed % 3 * 5, seed % 3 * 6]);
        assert!(world.call(Rollout::of_fabric().finish()).is_err());
        world.run();
        assert!(world.hosts.iter().all(|it| it.report.runs == 1), "seed {seed}: {:?}", world.plan);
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
        assert_eq!(world.sites_on_trial(), ["s3"], "seed {seed}");
        world.call(Rollout::of_fabric().undo()).unwrap();
        world.run();
        assert_eq!(world.plan.trial.as_ref().unwrap().phase, Phase::Undone, "seed {seed}");
        assert!(world.sites_on_trial().is_empty(), "seed {seed}");
    }
}

#[test]
fn a_host_that_cannot_fetch_holds_up_no_other_and_catches_up_after_the_finish() {
    let mut world = World::new(1, [0, 0]);
    world.hosts[0].report.trouble = Some(Trouble::Fetching("its disk is full".into()));
    world.run();
    assert_eq!(world.hosts.iter().position(|it| it.report.runs == 1), Some(1));
    world.call(Rollout::of_fabric().finish()).unwrap();
    world.hosts[0].report.trouble = None;
    world.run();
    assert!(world.hosts.iter().all(|it| it.report.runs == 1));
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
