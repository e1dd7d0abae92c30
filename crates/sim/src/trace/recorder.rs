//! A site's share of the trace: a running digest of every step, and log lines on request.

use super::describe::{self, Names};
use super::log::{Detail, Filter, Line};
use super::role_log;
use crate::world::{Nanos, NodeId};
use selvedge_peer::{Input, Pressure};
use selvedge_types::disk::{DiskOp, DiskReply};
use selvedge_types::net::{Access, Endpoint, Frame};
use selvedge_types::operation::Done;
use selvedge_types::{Event, Outputs, Time};
use std::fmt::Write;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A digest of explicit little-endian bytes, so that it is the same on every platform.
#[derive(Clone, Copy, Default)]
struct Digest(u64);

impl Digest {
    fn bytes(&mut self, bytes: &[u8]) {
        self.0 = xxh3_64_with_seed(bytes, self.0);
    }

    fn number(&mut self, number: u64) {
        self.bytes(&number.to_le_bytes());
    }
}

/// One batch of inputs at one process, with the digest of everything that went in and out.
pub struct Step {
    pub at: Nanos,
    pub node: NodeId,
    pub digest: u64,
    pub handler: String,
}

#[derive(Default)]
pub struct Recorder {
    /// Of every step so far.
    all: Digest,
    step: Digest,
    at: Nanos,
    node: NodeId,
    handler: String,
    /// `Some` when each step is to be written.
    pub steps: Option<Vec<Step>>,
    pub filter: Option<Filter>,
    /// How much of this step is to be logged.
    detail: Option<Detail>,
    pub lines: Vec<Line>,
}

impl Recorder {
    pub fn new(steps: bool, filter: Option<Filter>) -> Recorder {
        Recorder { steps: steps.then(Vec::new), filter, ..Recorder::default() }
    }

    pub fn digest(&self) -> u64 {
        self.all.0
    }

    pub fn begin(&mut self, names: &Names, at: Nanos, node: NodeId) {
        (self.at, self.node, self.step) = (at, node, Digest(at ^ u64::from(node) << 44));
        self.detail = self.filter.as_ref().and_then(|filter| filter.detail_at(at, names.of(node)));
        if self.filter.is_some() {
            role_log::begin(self.detail.is_some());
        }
    }

    fn log_roles(&mut self) {
        if self.detail.is_some() {
            let line = |text| Line { at: self.at, node: Some(self.node), text, request: None };
            self.lines.extend(role_log::take().into_iter().map(line));
        }
    }

    fn log(&mut self, needs: Detail, line: impl FnOnce(NodeId) -> describe::Text) {
        self.log_roles();
        if self.detail >= Some(needs) {
            let describe::Text { text, request } = line(self.node);
            self.lines.push(Line { at: self.at, node: Some(self.node), text, request });
        }
    }

    /// Inputs are other steps' outputs or the seed's draws, so their kind and size are enough.
    pub fn input(&mut self, names: &Names, input: &Input) {
        let (kind, number) = match input {
            Input::Frame { frame, .. } => (0, frame.size() as u64),
            Input::Link { event, .. } => (1, *event as u64),
            Input::Disk(done) => match &done.result {
                Ok(DiskReply::Data(bytes)) => (2, bytes.len() as u64),
                result => (3, done.tag.id ^ u64::from(result.is_ok())),
            },
            Input::Submit { op, .. } | Input::Outside { op, .. } => (4, op.0),
            _ => (5, 0),
        };
        self.step.number(number << 3 | kind);
        if self.steps.is_some() && self.handler.len() < 200 {
            let comma = if self.handler.is_empty() { "" } else { ", " };
            let _ = write!(self.handler, "{comma}{}", describe::handler(names, input));
        }
        if self.detail.is_some() {
            self.log(describe::detail_of(input), |me| describe::input(names, me, input));
        }
    }

    /// Records a frame that the last input, a datagram, has given.
    pub fn opened(&mut self, names: &Names, from: Endpoint, frame: Frame) {
        let pressure = Pressure { arrived: Time(0), unsent: 0, quality: Default::default() };
        self.input(names, &Input::Frame { from, access: Access::Peer, frame, pressure });
    }

    pub fn event(&mut self, event: &Event) {
        match event {
            Event::ViewAdopted { digest, .. } => self.step.bytes(&digest.0),
            Event::Activated { role, generation } | Event::Deactivated { role, generation } => {
                self.step.number(role.point() ^ generation.0);
            }
            // Its record may reach a disk or a link only in a later step, so a turn is a step too.
            Event::Ran { role, method, writes } => {
                self.step.bytes(writes);
                if let Some(steps) = &mut self.steps {
                    let (digest, handler) = (self.step.0, format!("{role} {method:?}"));
                    steps.push(Step { at: self.at, node: self.node, digest, handler });
                }
                return self.log(Detail::Messages, |_| describe::turn(role, method, writes).into());
            }
            Event::FencedPut { hash, .. } => self.step.bytes(&hash.0),
            Event::Mark(name) => self.step.bytes(name.as_bytes()),
            Event::Note(_, text) | Event::Fatal(text) => self.step.bytes(text.as_bytes()),
            _ => self.step.number(0),
        }
        self.log(Detail::Events, |_| describe::event(event).into());
    }

    /// Ends the step.
    pub fn outputs(&mut self, names: &Names, out: &Outputs, deadline: Time) {
        let step = &mut self.step;
        for send in out.frames() {
            step.number(u64::from(names.node(send.to)) << 2 | send.lane as u64);
            step.bytes(&send.frame.head);
            if !send.frame.body.is_empty() {
                step.bytes(&send.frame.body);
            }
        }
        for request in &out.disk {
            step.number(request.tag.id);
            match &request.op {
                DiskOp::Append { parts, .. } => parts.iter().for_each(|part| step.bytes(part)),
                DiskOp::Read { offset, len, .. } | DiskOp::ReadUncached { offset, len, .. } => {
                    step.number(offset << 16 ^ u64::from(*len))
                }
                DiskOp::Survey | DiskOp::Probe => {}
                DiskOp::List { prefix: name } | DiskOp::Remove { file: name } => {
                    step.bytes(name.as_bytes())
                }
            }
        }
        for (op, outcome) in &out.outcomes {
            step.number(op.0 << 1 | u64::from(outcome.is_ok()));
            if let Ok(Done::Reply { result: Ok(reply), .. }) = outcome {
                step.bytes(reply);
            }
        }
        out.outside.iter().for_each(|(_, effect)| step.bytes(&effect.payload));
        step.number(deadline.0);
        self.all.number(step.0);

        if let Some(steps) = &mut self.steps {
            let handler = std::mem::take(&mut self.handler);
            steps.push(Step { at: self.at, node: self.node, digest: step.0, handler });
        }
        if self.detail.is_some() {
            self.log_outputs(names, out);
        }
    }

    fn log_outputs(&mut self, names: &Names, out: &Outputs) {
        self.log_roles();
        for send in out.frames() {
            self.log(describe::detail_of_frame(&send.frame), |me| describe::send(names, me, send));
        }
        for request in &out.disk {
            self.log(Detail::Everything, |_| describe::disk(request).into());
        }
        for (op, outcome) in &out.outcomes {
            self.log(Detail::Messages, |_| describe::outcome(*op, outcome).into());
        }
    }
}
