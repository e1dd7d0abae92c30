//! A typed call, ready to be sent by a role, a timer, a client or a test.

use super::json::{self, Party};
use super::outline::{self, Outline};
use super::rounding::read_unrounded;
use super::stored::texts;
use crate::engine::custody::shape::Shape;
use crate::{Error, Result, Stored};
use alloc::string::{String, ToString};
use core::{fmt::Display, marker::PhantomData};
use selvedge_types::operation::{Failure, Invocation, Operation, Outcome};
use selvedge_types::{RoleId, SmolStr};
use serde::de::DeserializeOwned;

/// A method of one role with its arguments, whose reply is a `T`. `Kind::at(name).method(..)`
/// builds one. A bad name or an oversized argument is reported when the call is used.
#[derive(Clone, Debug)]
#[must_use = "a call does nothing until it is sent"]
pub struct Call<T> {
    pub(crate) invocation: Result<Invocation>,
    is_query: bool,
    /// Whether it was built from the method's own signature.
    pub(crate) is_typed: bool,
    /// Whether its argument has a foreign value.
    pub(crate) has_foreign: bool,
    pub(crate) outline_argument: fn(&[u8]) -> Outline,
    /// The argument's records with unknown fields.
    pub(crate) shape: Option<Shape>,
    reply: PhantomData<fn() -> T>,
}

impl<T> Call<T> {
    /// A call to a role whose Rust type is not at hand.
    pub fn untyped(kind: &str, name: impl Display, method: &str, args: &impl Stored) -> Self {
        Address::new(kind, name).encoded(method, false, args)
    }

    /// The role, the method and the argument's JSON.
    pub fn into_invocation(self) -> Result<Invocation> {
        self.invocation
    }

    /// What a client submits to make this call.
    pub fn into_operation(self) -> Result<Operation> {
        let invocation = self.invocation?;
        Ok(match self.is_query {
            true => Operation::Query(invocation),
            false => Operation::Call { invocation, key: None },
        })
    }
}

impl<T: DeserializeOwned> Call<T> {
    /// Reads the JSON of a reply. It fails rather than round an integer.
    pub fn decode_reply(reply: &[u8]) -> Result<T> {
        read_unrounded(reply).map_err(|error| json::unreadable("the reply", error))
    }

    /// Reads the outcome of the operation that [`Call::into_operation`] gave.
    pub fn decode_outcome(outcome: Outcome) -> Result<T, CallError> {
        let (_, result) = outcome?.into_reply()?;
        Self::decode_reply(&result?)
            .map_err(|unreadable| Failure::Unknown(unreadable.to_string()).into())
    }
}

/// Why a client's call gave no reply.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// The role said no.
    #[error(transparent)]
    Role(#[from] Error),
    /// The fabric could not make the call, or can't tell whether it did.
    #[error(transparent)]
    Fabric(#[from] Failure),
}

/// A simulated workload's verdict is text, so this lets it use `?`.
impl From<CallError> for String {
    fn from(error: CallError) -> String {
        error.to_string()
    }
}

impl CallError {
    /// Whether the call may take effect all the same.
    pub fn may_have_run(&self) -> bool {
        matches!(self, CallError::Fabric(Failure::Unknown(_)))
    }
}

/// A role's address, or why it is not one.
#[derive(Clone, Debug)]
pub struct Address(Result<RoleId>);

impl Address {
    /// `kind/name`.
    pub fn new(kind: &str, name: impl Display) -> Address {
        Address(RoleId::new(kind, name).map_err(|error| Error::BadArgument(error.to_string())))
    }

    /// A call to the role at this address.
    pub fn call<T>(&self, method: &str, is_query: bool, args: &impl Stored) -> Call<T> {
        Call { is_typed: true, ..self.encoded(method, is_query, args) }
    }

    fn encoded<T, A: Stored>(&self, method: &str, is_query: bool, args: &A) -> Call<T> {
        let encode = |role| {
            // The engine's own messages start with a sign, and no role may imitate them.
            if !method.starts_with(|c: char| c.is_alphabetic() || c == '_')
                || method.len() > Invocation::MAX_METHOD_BYTES
            {
                return Err(Error::NoSuchMethod(alloc::format!("{method:?} is no method's name")));
            }
            let args = json::encode_message("the argument", args, Party::Program)?;
            Ok(Invocation { role, method: SmolStr::new(method), args })
        };
        let (invocation, reads) = texts::counting(|| self.0.clone().and_then(encode));
        let (is_typed, has_foreign) = (false, reads.all > 0);
        let outline_argument = outline::of_json::<A>;
        let shape = invocation.as_ref().ok().and_then(|_| Shape::of_written(args));
        Call {
            invocation,
            is_query,
            is_typed,
            has_foreign,
            outline_argument,
            shape,
            reply: PhantomData,
        }
    }
}
