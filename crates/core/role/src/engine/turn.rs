//! One turn, from its input to its writes.

use super::flows::Caller;
use super::layout::{self, Space};
use super::pressure::Cause;
use super::registry::Kind;
use super::undo::{Stop, guarded};
use crate::api::migration::migrate;
use crate::api::role::Handler;
use crate::{Context, Error, Guard, Input, Result, Turn};
use alloc::{format, string::String};
use core::fmt::Display;
use selvedge_types::Bytes;
use selvedge_types::request::{CallId, Refusal};

/// What a caller is told when the role has too much under way.
pub(crate) const BUSY: Refusal = Refusal::Busy { retry_after_ms: 200 };

pub(crate) struct Runner<'a> {
    pub cx: Context<'a>,
    pub kind: &'a Kind,
    pub guard: Guard,
    pub turn: Turn,
}

impl<'a> Runner<'a> {
    pub(crate) fn new(cx: Context<'a>, kind: &'a Kind, guard: Guard) -> Runner<'a> {
        Runner { cx, kind, guard, turn: Turn::default() }
    }

    pub(crate) fn run(mut self, input: Input) -> Turn {
        if matches!(input, Input::Start) {
            self.cx.cause = Cause::Migration;
            self.upgrade();
            self.cx.cause = Cause::Start;
        }
        let is_call = matches!(input, Input::Call { .. });
        let usable = self.kind.check_version(&self.cx);
        match (input, &usable) {
            (Input::Start, Ok(())) => self.start(),
            (Input::Timer, Ok(())) => self.fire(),
            (Input::Call { id: CallId::Letter { from, seq, backlog }, method, args }, Ok(())) => {
                self.cx.cause = Cause::Letter { backlog: *backlog };
                self.turn.reply = Some(self.receive(from, *seq, method, args));
            }
            (Input::Call { id, method, args }, Ok(())) => {
                self.turn.reply = self.serve(id, method, args).transpose();
            }
            (Input::Finished { effect, result }, _) if self.cx.ledger.format == layout::FORMAT => {
                self.finish_effect(effect, result);
            }
            (Input::Call { .. }, Err(why)) => {
                self.turn.reply = Some(Err(Refusal::Invalid(why.clone())));
            }
            (Input::Start, Err(why)) => drop(self.turn.warning.get_or_insert_with(|| why.clone())),
            (Input::Timer | Input::Finished { .. }, _) => {}
        }
        self.cx.void_turn(is_call).unwrap_or_else(|| self.end(usable))
    }

    /// Runs a method atomically. Gives `None` if it goes on in later turns.
    pub(crate) fn invoke(
        &mut self,
        method: &str,
        args: &Bytes,
        caller: impl FnOnce() -> Caller,
    ) -> Result<Option<Bytes>, Stop> {
        let handler =
            self.kind.handler(self.cx.env.role, method, self.cx.cause == Cause::Client)?;
        self.invoke_handler(handler, method, args, caller)
    }

    /// Reports a failure that no caller will hear of.
    pub(crate) fn warn(&mut self, what: impl Display, error: &Error) {
        self.turn.warning = Some(format!("{}: {what}: {error}", self.cx.env.role));
    }

    fn invoke_handler(
        &mut self,
        handler: Handler,
        method: &str,
        args: &Bytes,
        caller: impl FnOnce() -> Caller,
    ) -> Result<Option<Bytes>, Stop> {
        let guard = self.guard;
        match handler {
            Handler::Read(read) => Ok(Some(guarded(guard, || read(&self.cx, args))??)),
            Handler::Write(write) => {
                self.cx.atomically(|cx| Ok(Some(guarded(guard, || write(cx, args))??)))
            }
            Handler::Flow(begin) => self.begin_flow(begin, method, args, caller()),
        }
    }

    /// Stamps a new role with its version, or migrates one of an earlier version.
    fn upgrade(&mut self) {
        let (kind, guard, from) = (self.kind, self.guard, self.cx.ledger.version);
        if self.cx.ledger.format == 0 {
            self.stamp();
        } else if self.cx.ledger.format == layout::FORMAT && from < kind.version {
            self.turn.mark = Some("role-migrated");
            let migrated = self.cx.atomically(|cx| {
                cx.ledger.version = kind.version;
                Ok(guarded(guard, || {
                    kind.on_migrate.map_or(Ok(()), |hook| migrate(cx, from, hook))?;
                    (kind.check_value)(cx)
                })??)
            });
            if let Err(Stop::Failed(error)) = migrated {
                self.warn(format_args!("the migration from version {from} failed"), &error);
            }
        }
    }

    fn start(&mut self) {
        self.cx.check_outbox();
        if let Some(handler) = self.kind.on_start
            && let Err(Stop::Failed(error)) =
                self.invoke_handler(handler, "on_start", &Bytes::new(), || Caller::Nobody)
        {
            self.warn("on_start failed", &error);
        }
    }

    fn stamp(&mut self) {
        self.cx.ledger.format = layout::FORMAT;
        self.cx.ledger.version = self.kind.version;
    }

    fn end(mut self, usable: Result<(), String>) -> Turn {
        if self.cx.ledger.format == 0 && self.cx.store.len() > 0 {
            self.stamp();
        }
        let Runner { mut cx, mut turn, .. } = self;
        if cx.ledger != cx.before {
            cx.store.set(Bytes::from_static(Space::Ledger.prefix()), layout::encode(&cx.ledger));
        }
        turn.has_effects = cx.ledger.effects_posted > cx.before.effects_posted;
        turn.next_timer = usable.ok().and_then(|()| cx.next_timer());
        turn.writes = cx.store.into_writes();
        turn
    }
}
