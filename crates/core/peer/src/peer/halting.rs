//! The halt for a backup, in which a peer writes and acknowledges nothing.
//!
//! To the fabric it is a pause. If all peers are halted at one moment, their folders are as a crash of all
//! would leave them. The caller sees to that, and only then has each folder record the backup.

use super::{Input, PeerState};
use crate::parking::Arrival;
use alloc::{string::String, vec::Vec};
use selvedge_holder::caller::Caller;
use selvedge_types::directive::{Directive, Halted, Lacks, TakingOver};
use selvedge_types::net::{Access, Envelope, Protocol, WireError};
use selvedge_types::operation::{Failure, Outcome};
use selvedge_types::request::{HALTED, Refusal, Request, RequestKind};
use selvedge_types::{Cx, Duration, OpId, Time, ViewVersion};

pub(crate) struct Halt {
    id: u64,
    stage: Stage,
    lacks: Lacks,
    /// The inputs and the outcomes of its own operations that wait for its end.
    inputs: Vec<Input>,
    outcomes: Vec<(OpId, Outcome)>,
}

#[derive(PartialEq)]
enum Stage {
    /// The caller may have died, so it ends by itself at this time.
    Until(Time),
    Recording,
    Recorded,
    Failed(String),
}

impl Halt {
    /// The backup that the folder is to record.
    pub fn to_record(&self) -> Option<u64> {
        matches!(self.stage, Stage::Recording | Stage::Recorded).then_some(self.id)
    }

    pub fn deadline(&self) -> Time {
        if let Stage::Until(until) = self.stage { until } else { Time::NEVER }
    }
}

impl PeerState {
    /// What it would report of its halt.
    pub(crate) fn halted(&self) -> Option<Halted> {
        let (halt, view) = self.halt.as_ref().zip(self.membership.view())?;
        let is_recorded = halt.stage == Stage::Recorded;
        Some(Halted {
            id: halt.id,
            is_recorded,
            processes: view.processes(),
            lacks: halt.lacks.clone(),
        })
    }

    /// A folder in doubt stands in for nobody, unless an operator has vouched for it.
    pub(super) fn lacks(&self) -> Lacks {
        if self.restore.is_none() && self.membership.starts_in_doubt() {
            return Lacks::Many;
        }
        let store = self.data_plane.as_ref().map(|it| &it.store);
        store
            .and_then(|it| Some(it.lacks(it.view.find(&self.identity.name)?)))
            .unwrap_or(Lacks::Unknown)
    }

    /// Carries out a directive, and gives its report.
    pub(super) fn on_directive(&mut self, cx: &mut Cx, directive: Directive) -> Vec<u8> {
        let (now, may_halt) = (self.membership.stamp(cx.now), self.may_halt());
        let report = match (directive, &mut self.halt) {
            (directive @ (Directive::Meet | Directive::Found { .. }), _) => {
                if let Directive::Found { id, view } = directive {
                    self.membership.found(cx, id, view);
                }
                let meeting = self.membership.meet_founding(cx.now);
                return serde_json::to_vec(&meeting).unwrap_or_default();
            }
            (Directive::TakeOver(order), None) => {
                return serde_json::to_vec(&self.membership.take_over(cx, order))
                    .unwrap_or_default();
            }
            (Directive::TakeOver(_), Some(_)) => {
                let refusal = TakingOver::Refused(HALTED.into());
                return serde_json::to_vec(&refusal).unwrap_or_default();
            }
            (Directive::Halt { until, .. }, None)
                if until.clock != now.clock || until.at <= now.at =>
            {
                Err("the order has come too late".into())
            }
            (Directive::Halt { .. }, None) if !may_halt => Err("it is starting or stopping".into()),
            (Directive::Halt { id, until }, None) => {
                cx.info("halted for a backup".into());
                let (inputs, outcomes) = Default::default();
                self.halt = Some(Halt {
                    id,
                    stage: Stage::Until(until.at),
                    lacks: self.lacks(),
                    inputs,
                    outcomes,
                });
                Ok(self.halted())
            }
            (_, None) => Err("it is not halted, so it may have restarted".into()),
            (
                Directive::Halt { id, .. } | Directive::Record(id) | Directive::Resume(id),
                Some(halt),
            ) if id != halt.id => Err("it is halted for another backup".into()),
            (Directive::Resume(_), Some(_)) => {
                let ended = self.halted();
                self.resume(cx);
                // Its copies must not pass for this fabric's past if they start with no mark.
                self.membership.ask_for_view(cx);
                Ok(ended)
            }
            (_, Some(Halt { stage: Stage::Failed(cause), .. })) => Err(cause.clone()),
            (Directive::Record(_), Some(Halt { stage: stage @ Stage::Until(_), .. })) => {
                *stage = Stage::Recording;
                Ok(self.halted())
            }
            (_, Some(_)) => Ok(self.halted()),
        };
        serde_json::to_vec::<Result<_, String>>(&report).unwrap_or_default()
    }

    /// Before its skip, a restored folder is of no history that a backup could name.
    fn may_halt(&self) -> bool {
        let is_skipping =
            self.restore.as_ref().is_some_and(|it| it.stage == crate::Restoring::Skipping);
        self.membership.me().is_some() && self.stage == super::Stage::Running && !is_skipping
    }

    /// Takes an input while halted. It gives back those that only the paths and the dispatch see.
    pub(super) fn while_halted(&mut self, cx: &mut Cx, input: Input) -> Option<Input> {
        if self.halt.as_ref().is_some_and(|halt| halt.deadline() <= cx.now) {
            self.resume(cx);
        }
        let Some(halt) = &mut self.halt else { return Some(input) };
        match input {
            Input::Frame { .. } | Input::Datagram { .. } | Input::Link { .. } => {
                return Some(input);
            }
            Input::Tick => {
                self.router.tick(cx);
                self.paths.tick(cx, Duration::ZERO);
            }
            Input::Submit { op, .. } => {
                let (cause, retry_after) = (HALTED.into(), Duration::from_secs(1));
                cx.out.outcomes.push((op, Err(Failure::Refused { cause, retry_after })));
            }
            Input::BackupRecorded(result) if halt.stage == Stage::Recording => {
                halt.stage = result.map_or_else(Stage::Failed, |()| Stage::Recorded);
            }
            // The folder stays as it was recorded.
            Input::Stop => self.stop(cx),
            Input::StillServing => {}
            input => halt.inputs.push(input),
        }
        None
    }

    /// Whether a frame is read while it is halted: those that let a client connect and ask about the peer.
    pub(super) fn is_read_while_halted(
        &self,
        cx: &mut Cx,
        arrival: &Arrival,
        envelope: &Envelope,
    ) -> Result<bool, WireError> {
        Ok(match envelope.protocol {
            Protocol::Request => match envelope.message()? {
                Request { kind: RequestKind::Inspect(_) | RequestKind::Ping, .. } => {
                    arrival.access != Access::Peer
                }
                Request { op, .. } => {
                    Caller::new(arrival.from, op).refuse(cx, ViewVersion(0), Refusal::Halted);
                    false
                }
            },
            Protocol::Follow => arrival.access != Access::Peer,
            Protocol::Path => true,
            _ => false,
        })
    }

    /// Ends the callers' operations that have run out of time.
    pub(super) fn pump_while_halted(&mut self, cx: &mut Cx) {
        while let Some((halt, (op, outcome))) = self.halt.as_mut().zip(self.router.poll()) {
            if op.is_own() {
                halt.outcomes.push((op, outcome));
            } else {
                self.submitted -= 1;
                cx.out.outcomes.push((op, outcome));
            }
        }
    }

    fn resume(&mut self, cx: &mut Cx) {
        let Some(Halt { inputs, outcomes, .. }) = self.halt.take() else { return };
        cx.info("the halt for a backup has ended".into());
        self.look_at_clocks(cx);
        inputs.into_iter().for_each(|input| self.handle(cx, input));
        for (op, outcome) in outcomes {
            if let Some(data_plane) = &mut self.data_plane {
                data_plane.on_outcome(cx, op, outcome);
            }
        }
    }
}
