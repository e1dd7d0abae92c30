//! Untyped calls, whose JSON one type writes and another reads.
//!
//! What is raw JSON on one side may be a record with unknown fields on the other. Nothing tells
//! whether those are a newer build's or a client's, so they are neither passed on nor dropped.

use super::shape::{Record, Shape};
use crate::api::error::within;
use crate::api::json::{Party, mark_exact};
use crate::api::stored::texts;
use crate::api::tree::Node;
use crate::engine::undo::Stop;
use crate::{Call, Context, Error, Result, Stored, limits};
use alloc::{format, string::String, vec::Vec};
use selvedge_types::Bytes;
use selvedge_types::operation::Invocation;

/// Begins an argument that its sender could not check. No JSON that the engine writes begins so.
const UNCHECKED: u8 = b'\t';

fn unchecked(args: &[u8]) -> Bytes {
    [&[UNCHECKED], args].concat().into()
}

/// Whom an argument counts as from, if `caller` has sent it.
pub(crate) fn sender_of(args: &[u8], caller: Party) -> Party {
    if args.first() == Some(&UNCHECKED) { Party::Outsider } else { caller }
}

impl Context<'_> {
    /// Gives what a role or a timer is sent. A message waits until a build takes it, so this one
    /// sends none that it could not take itself.
    pub(crate) fn hand_out<T>(&self, call: &Call<T>) -> Result<Invocation> {
        let (mut to, mut shape) = (call.invocation.clone()?, call.shape.clone());
        let mut has_foreign = call.has_foreign;
        if !call.is_typed {
            let (changed, reads) = texts::counting(|| self.check_untyped(&to, shape.as_ref()));
            has_foreign = reads.all > 0;
            if let Some(changed) = changed? {
                // Its records may not arrive whole, so they don't count as sent.
                (to.args, shape) = (changed, None);
            }
        }
        // Such a call tells the role nothing that it lacks.
        let is_reminder = to.role == *self.env.role && matches!(&to.args[..], b"{}" | b"null");
        if !is_reminder {
            self.note_sent(&to.args, shape.as_ref());
        }
        if has_foreign && to.args.first() != Some(&UNCHECKED) {
            // A build that lacks the kind can't tell that any version of it is later.
            to.args = mark_exact(&to.args, self.registry.version_of(&to.role).unwrap_or(u32::MAX));
            within("the argument", to.args.len(), limits::MESSAGE_BYTES)?;
        }
        Ok(to)
    }

    /// Gives another argument, if that must be sent instead.
    fn check_untyped(&self, to: &Invocation, sent: Option<&Shape>) -> Result<Option<Bytes>> {
        let Some(method) = self.registry.method_of(&to.role, &to.method) else {
            // Another program's role can't be asked what it knows, so it is told to trust nothing.
            return Ok(Some(unchecked(&to.args)));
        };
        let method = method?;
        let (known, read) = (method.read_argument)(&to.args)?;
        if let Some(stray) = read.as_ref().and_then(|it| it.beyond(sent)) {
            self.refuse_stray(stray);
        }
        let changed = known_parameters(&to.args, &known);
        let args = changed.as_ref().unwrap_or(&to.args);
        // Raw JSON may spell a foreign value as freely as a client.
        let (checked, reads) = texts::counting(|| (method.check_argument)(&mark_exact(args, 0)));
        Ok(if checked.is_ok() && reads.inexact == 0 { changed } else { Some(unchecked(args)) })
    }

    /// An async method gets `reply`, read from `json`, to an untyped call of this method.
    pub(crate) fn note_untyped_reply<T: Stored>(
        &mut self,
        from: &Invocation,
        json: &[u8],
        reply: &mut T,
    ) {
        let Some(read) = Shape::of(reply) else { return };
        let method = self.registry.method_of(&from.role, &from.method).and_then(Result::ok);
        let Some(sent) = method.and_then(|it| (it.read_reply)(json).transpose()) else {
            // No newer build has added them: the type that was asked for leaves them out.
            reply.drop_rest();
            return;
        };
        match read.beyond(sent.as_ref().ok()) {
            Some(stray) => self.halt(stray_waits(stray)),
            None => self.note_given(reply),
        }
    }

    /// A client that has named the field is told so. Any other turn waits.
    pub(super) fn refuse_stray(&self, stray: &Record) {
        let mut named = None;
        if let Some(args) = self.from_client.as_ref().and_then(|it| Node::parse(it)) {
            // The parameters' own names don't count, since no value passes them on.
            for part in args.parts.iter().flat_map(|it| &it.parts) {
                part.each(&mut |node| {
                    let name = serde_json::from_str::<String>(node.name).ok();
                    named = named.take().or(name.filter(|it| stray.fields.has(it)));
                });
            }
        }
        match named {
            Some(name) => self.halt(Stop::Failed(Error::BadArgument(format!(
                "the call would pass on the unknown field \"{name:.80}\""
            )))),
            None => self.halt(stray_waits(stray)),
        }
    }
}

fn stray_waits(stray: &Record) -> Stop {
    Stop::Unable(format!(
        "raw JSON would set the unknown field \"{:.80}\", so the turn waits for a build that knows \
         it. Parse outside JSON into its type and call `drop_rest`, and pass records on in their types",
        stray.fields.name()
    ))
}

/// `args` without the parameters that `known` lacks, if there are any. A later build may have them.
fn known_parameters(args: &[u8], known: &[u8]) -> Option<Bytes> {
    let (args, known) = (Node::parse(args).filter(Node::is_object)?, Node::parse(known)?);
    let name = |part: &Node| serde_json::from_str::<String>(part.name).ok();
    let names = Vec::from_iter(known.parts.iter().map(name));
    let kept = args.parts.iter().filter(|it| names.contains(&name(it)));
    let kept = Vec::from_iter(kept.map(|it| format!("{}:{}", it.name, it.text)));
    (kept.len() < args.parts.len()).then(|| format!("{{{}}}", kept.join(",")).into())
}
