//! Keeps an operation back from peers that have said that they are overloaded.
//!
//! A few such operations wait, and gain priority as they do, so a caller that limits its own
//! requests in flight is slowed down instead of refused. Any beyond those are refused, if that lasts.

use super::{Heard, Obstacle, Run, Task};
use alloc::string::String;
use selvedge_load::patience::{LOOKS_WITHIN, Place};
use selvedge_types::net::LONGEST_SEND_INTERVAL;
use selvedge_types::operation::Failure;
use selvedge_types::request::Refusal;
use selvedge_types::{Backoff, Duration, Time};

/// The first wait of an operation that is kept back. It doubles three times.
const FIRST_WAIT: Duration = Duration::from_millis(40);

/// One operation's place among those that compete for overloaded peers.
#[derive(Clone, Debug, Default)]
pub(crate) struct Precedence {
    /// The same at every peer, so that they all turn away the same operations.
    pub priority: u16,
    /// When its caller's window let it begin.
    pub admitted: Time,
    /// How often it has been kept back since it got a seat.
    pub waits: u8,
    /// Whether it has been kept back without one.
    pub has_stood: bool,
    pub held_until: Time,
    /// Whether any peer has answered that it is busy.
    pub met_busy: bool,
    /// Whether it is for a gateway's client that asks little beside the others.
    pub is_modest: bool,
    /// Whether its caller has as many chunks waiting for lines as it may.
    pub is_surplus: bool,
    /// Whether it is a file's part that waits for a peer of its own site, however many others do.
    pub awaits_own_site: bool,
}

impl Precedence {
    /// Multiples of the golden ratio spread any run of ids evenly over the priorities.
    pub fn new(id: u64) -> Precedence {
        Precedence {
            priority: (id.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as u16,
            ..Precedence::default()
        }
    }

    pub fn gain(&mut self) {
        self.priority += (u16::MAX - self.priority) / 2;
    }
}

/// Whether the operation may go on now.
pub(super) fn admit(task: &Task, run: &mut Run) -> Result<bool, Failure> {
    if run.contacts.is_under_way() {
        // Giving up now would waste what has been done, and might leave the outcome unknown.
        run.contacts.precedence.priority = u16::MAX;
        run.contacts.forget_busy();
        return Ok(true);
    }
    if !run.reached(run.contacts.precedence.held_until) {
        return Ok(false);
    }
    if run.contacts.precedence.is_surplus && matches!(task, Task::Put(_)) {
        return Err(shed_backlog(task, run));
    }
    let suspect = run.contacts.precedence.met_busy || run.health.knows_of_overload(run.cx.now);
    // Without a retry it could not even learn that the other holders are busy too.
    let is_stranded = run.contacts.precedence.met_busy && run.is_out_of_retries();
    if !suspect || !is_stranded && !is_shut_out(task, run) {
        return Ok(true);
    }
    let refusal = Refusal::Busy { retry_after_ms: 0 };
    // Each caller of a crowd has few operations, so together they would never be refused.
    let is_hopeless = task
        .role()
        .and_then(|role| run.view.owner(role))
        .is_some_and(|owner| run.health.send_interval(run.cx.now, owner) == LONGEST_SEND_INTERVAL);
    let precedence = &mut run.contacts.precedence;
    let place = match precedence.waits {
        0 if is_hopeless => Place::None,
        0 if precedence.is_modest => run.bench.join(run.cx.now, 2 * run.tuning.max_queued),
        0 if run.is_refusing => Place::None,
        0 => run.bench.join(run.cx.now, run.tuning.max_queued),
        _ => Place::Seat,
    };
    let wait = match place {
        Place::None if !run.is_recovering => return Err(shed(run, task.blame(run.view, &refusal))),
        Place::None | Place::Standing => {
            precedence.has_stood = true;
            LOOKS_WITHIN * 3 / 4
        }
        Place::Seat => {
            precedence.waits = precedence.waits.saturating_add(1);
            precedence.gain();
            Backoff::new(FIRST_WAIT, 3).wait(precedence.waits - 1)
        }
    };
    precedence.held_until = run.cx.now + run.cx.rng.between(wait / 2, wait);
    run.contacts.obstacle = Some(Obstacle { refusal, peer: None });
    run.contacts.forget_busy();
    run.reached(run.contacts.precedence.held_until);
    Ok(false)
}

pub(super) fn shed(run: &mut Run, cause: String) -> Failure {
    run.cx.mark("router-sheds");
    run.counters.shed += 1;
    Failure::Refused { cause, retry_after: run.cx.rng.between(FIRST_WAIT * 6, FIRST_WAIT * 24) }
}

/// Refuses a read that has just been left waiting for a window, if too many wait for too long.
pub(super) fn limit_queue(task: &Task, run: &mut Run) -> Result<(), Failure> {
    let is_shed = !run.contacts.precedence.is_modest && run.is_shed_by_queue();
    if is_shed { Err(shed_backlog(task, run)) } else { Ok(()) }
}

fn shed_backlog(task: &Task, run: &mut Run) -> Failure {
    let cause = match run.health.knows_of_overload(run.cx.now) {
        true => task.blame(run.view, &Refusal::Busy { retry_after_ms: 0 }),
        false => Failure::LINE_IS_FULL.into(),
    };
    shed(run, cause)
}

/// Whether the operation can't succeed without a peer that would refuse it.
fn is_shut_out(task: &Task, run: &mut Run) -> bool {
    let view = run.view;
    let role = match task {
        Task::Get(get) => {
            let up = view.slot(get.hash.slot(view.slot_count())).up;
            let has_failed =
                |cache| run.contacts.heard(cache).is_some_and(|it| it != Heard::Nothing);
            return up.iter().any(|&peer| run.would_refuse(peer))
                && get.home().is_none_or(has_failed)
                && up.iter().all(|&peer| run.would_refuse(peer) || run.is_lost_on(peer));
        }
        Task::Put(put) => {
            let config = view.slot(put.hash.slot(view.slot_count()));
            return config.is_quorum(|_| true) && !config.is_quorum(|peer| !run.would_refuse(peer));
        }
        _ => task.role(),
    };
    let Some((role, owner)) = role.and_then(|role| Some((role, view.owner(role)?))) else {
        return false;
    };
    run.is_refused_through_gatherer() || run.would_refuse(owner) && !run.has_gatherer(role)
}
