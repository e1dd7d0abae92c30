//! Explores every schedule of one decision among a few members, with the real Paxos machines.
//!
//! Any call may reach any acceptor late, twice or never, and any vote may be lost. Any member may
//! restart with its disk intact. One member may also be started from an old copy of its disk,
//! while its first process goes on voting, and one may be wiped. An order may name one.

use selvedge_membership::paxos::{Acceptor, Ballot, Call, Phase, Progress, Proposer, Quorum};
use selvedge_types::{Bytes, Incarnation, PeerId, TrustLevel};
use stateright::{Checker, Model, Property};
use std::collections::BTreeSet;

#[derive(Clone)]
struct Decision {
    members: usize,
    /// The round of each proposer.
    rounds: Vec<u32>,
    /// The round that the first proposer may give its ballot up for.
    retry: Option<u32>,
    quorum: Quorum<'static>,
    /// Whether the first member's disk may be copied, and which member's may be wiped.
    copies: bool,
    wipes: Option<usize>,
    /// Whom an operator has given up, in an order that only the first proposer has heard.
    named: &'static [PeerId],
}

impl Decision {
    fn new(members: usize, rounds: &[u32], quorum: Quorum<'static>) -> Decision {
        let rounds = rounds.to_vec();
        Decision { members, rounds, retry: None, quorum, copies: true, wipes: None, named: &[] }
    }

    fn quorum_of(&self, proposer: usize) -> Quorum<'static> {
        self.quorum.with_named(if proposer == 0 { self.named } else { &[] })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Process {
    member: PeerId,
    trust_level: TrustLevel,
    acceptor: Acceptor,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    processes: Vec<Process>,
    proposers: Vec<Proposer>,
    /// The last call of the ballot that was given up, which may still arrive.
    stray: Option<Call>,
    chosen: BTreeSet<Bytes>,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Deliver {
        proposer: usize,
        phase: Phase,
        process: usize,
        vote_arrives: bool,
    },
    Advance(usize),
    Retry(u32),
    DeliverStray(usize),
    Restart(usize),
    /// Members are alike, so only the first is copied. The copy may start at any later time.
    CopyDisk,
    Wipe(usize),
}

impl Model for Decision {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let process = |id| Process {
            member: PeerId(id as u32),
            trust_level: TrustLevel::Trusted,
            acceptor: Acceptor::default(),
        };
        let proposer = |(&round, id)| Proposer::new(Ballot { round, owner: Incarnation(id) });
        vec![World {
            processes: (0..self.members).map(process).collect(),
            proposers: self.rounds.iter().zip(0..).map(proposer).collect(),
            stray: None,
            chosen: BTreeSet::new(),
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        for (proposer, state) in world.proposers.iter().enumerate() {
            steps.push(Step::Advance(proposer));
            let Call { ballot, phase: reached, .. } = *state.call();
            for phase in [Phase::Prepare, Phase::Accept] {
                if phase > reached || (phase == Phase::Prepare && ballot.round == 0) {
                    continue;
                }
                for process in 0..world.processes.len() {
                    for vote_arrives in [true, false] {
                        steps.push(Step::Deliver { proposer, phase, process, vote_arrives });
                    }
                }
            }
        }
        match world.stray {
            None => steps.extend(self.retry.map(Step::Retry)),
            Some(_) => steps.extend((0..world.processes.len()).map(Step::DeliverStray)),
        }
        steps.extend((0..self.members).map(Step::Restart));
        let is_blank = |at: usize| world.processes[at].trust_level == TrustLevel::Blank;
        steps.extend(self.wipes.filter(|&at| !is_blank(at)).map(Step::Wipe));
        if self.copies && world.processes.len() == self.members {
            steps.push(Step::CopyDisk);
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        match step {
            // An order that meets a blank disk accepts the loss of what that disk had.
            Step::Deliver { proposer: 0, process, .. }
                if !self.named.is_empty()
                    && world.processes[process].trust_level == TrustLevel::Blank =>
            {
                return None;
            }
            Step::Deliver { proposer, phase, process, vote_arrives } => {
                let (proposer, process) =
                    (&mut next.proposers[proposer], &mut next.processes[process]);
                let call = Call { phase, ..proposer.call().clone() };
                process.acceptor.hear(&call);
                let vote = process.acceptor.vote(&call, process.member, process.trust_level);
                // A refusal only makes a proposer give up, which it may do at any time anyway.
                if vote_arrives && vote.outbid.is_none() {
                    proposer.count(call.ballot, phase, &vote);
                }
            }
            Step::Advance(id) => match next.proposers[id].progress(self.quorum_of(id)) {
                Progress::Prepared(found) => {
                    let round = next.proposers[id].call().ballot.round;
                    next.proposers[id].offer(found.unwrap_or(vec![id as u8, round as u8].into()));
                }
                Progress::Chosen(value) => drop(next.chosen.insert(value)),
                Progress::Waiting | Progress::Outbid(_) => return None,
            },
            // Whoever learns the outcome moves on to the next version, and retries nothing.
            Step::Retry(_)
                if matches!(next.proposers[0].progress(self.quorum_of(0)), Progress::Chosen(_)) =>
            {
                return None;
            }
            Step::Retry(round) => {
                let call = next.proposers[0].call().clone();
                next.stray = Some((call.phase == Phase::Accept).then_some(call)?);
                next.proposers[0].restart(round);
            }
            Step::DeliverStray(process) => {
                next.processes[process].acceptor.hear(world.stray.as_ref()?);
            }
            Step::Restart(process) => {
                let trust_level = &mut next.processes[process].trust_level;
                *trust_level = TrustLevel::Doubted.min(*trust_level);
            }
            Step::Wipe(process) => {
                let process = &mut next.processes[process];
                (process.acceptor, process.trust_level) = (Acceptor::default(), TrustLevel::Blank);
            }
            Step::CopyDisk => {
                let copy =
                    Process { trust_level: TrustLevel::Doubted, ..next.processes[0].clone() };
                next.processes.push(copy);
            }
        }
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("one value", |_, world: &World| world.chosen.len() <= 1),
            Property::sometimes("a later ballot wins", |_, world: &World| {
                world.chosen.iter().any(|value| value[0] != 0)
            }),
        ]
    }
}

/// Whether two values can be chosen.
fn forks(members: usize, rounds: &[u32], retry: Option<u32>, quorum: Quorum<'static>) -> bool {
    can_fork(Decision { retry, ..Decision::new(members, rounds, quorum) })
}

fn can_fork(model: Decision) -> bool {
    let Decision { members, rounds, retry, quorum, .. } = model.clone();
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let checker = model.checker().threads(threads).spawn_dfs().join();
    let forks = checker.discovery("one value").is_some();
    let states = checker.unique_state_count();
    println!(
        "{members} members, rounds {rounds:?} then {retry:?}, {quorum:?}: {states} states, forks: {forks}"
    );
    assert!(checker.discovery("a later ballot wins").is_some());
    forks
}

#[test]
fn a_rolled_back_voter_never_forks_the_chain() {
    assert!(!forks(3, &[0, 1], None, Quorum::of(3)));
}

#[test]
fn a_proposer_may_withdraw_its_own_value() {
    assert!(!forks(2, &[0, 1], Some(2), Quorum::of(2)));
}

#[test]
fn without_the_doubted_vote_rule_the_chain_forks() {
    assert!(forks(3, &[0, 1], None, Quorum::without_doubt(3)));
}

/// One of three may forget, so a wipe takes the place of the copy.
fn with_wipe(quorum: Quorum<'static>) -> Decision {
    Decision { copies: false, wipes: Some(0), ..Decision::new(3, &[0, 1], quorum) }
}

#[test]
fn a_wiped_voter_never_forks_the_chain() {
    assert!(!can_fork(with_wipe(Quorum::of(3))));
}

#[test]
fn a_view_that_was_decided_under_an_order_outlasts_a_wipe() {
    assert!(!can_fork(Decision { named: &[PeerId(1)], ..with_wipe(Quorum::of(3)) }));
}

#[test]
fn larger_configurations_never_fork() {
    assert!(!forks(2, &[0, 1, 1], None, Quorum::of(2)));
    assert!(!forks(3, &[0, 1], Some(2), Quorum::of(3)));
    assert!(!forks(3, &[1, 2], None, Quorum::of(3)));
    assert!(!forks(4, &[0, 1], None, Quorum::of(4)));
}
