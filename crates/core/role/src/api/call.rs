//! A typed call, ready to be sent by a role, a timer, a client or a test.

use super::{json, skew};
use crate::{Context, Error, Result, limits};
use alloc::string::{String, ToString};
use core::{fmt::Display, marker::PhantomData};
use selvedge_types::operation::{Failure, Invocation, Operation, Outcome};
use selvedge_types::{Bytes, RoleId, SmolStr};
use serde::{Serialize, de::DeserializeOwned};

/// Ends an argument from a role that has records, and no field but those that its build knows.
/// Other fields in a client's JSON are to be ignored. To an older build this is white space.
const TYPED: u8 = b'\r';

/// A method of one role with its arguments, whose reply is a `T`. `Kind::at(name).method(..)`
/// builds one. A bad name or an oversized argument is reported when the call is used.
#[derive(Clone, Debug)]
#[must_use = "a call does nothing until it is sent"]
pub struct Call<T> {
    invocation: Result<Invocation>,
    is_query: bool,
    /// Whether its argument's type has hidden something from serde.
    is_unlike: bool,
    /// How its reply is written, if it was built from the method's own signature.
    pub(crate) writer: Option<json::Writer<T>>,
    reply: PhantomData<fn() -> T>,
}

impl<T> Call<T> {
    /// A call to a role whose Rust type is not at hand.
    pub fn untyped(kind: &str, name: impl Display, method: &str, args: &impl Serialize) -> Self {
        Address::new(kind, name).encoded(method, false, json::encode_message("the argument", args))
    }

    /// The role, the method and the argument's JSON.
    pub fn into_invocation(self) -> Result<Invocation> {
        self.invocation
    }

    /// Has the turn wait for a mended build, if that is what the call lacks.
    pub(crate) fn check_likeness(&self, cx: &Context) {
        if self.is_unlike {
            _ = cx.understand(self.invocation.clone());
        }
    }

    /// What a role sends to make this call.
    pub(crate) fn between_roles(self) -> Result<Invocation> {
        let mut to = self.invocation?;
        if self.writer.is_some()
            && skew::has_inner_records(&to.args)
            && to.args.len() < limits::MESSAGE_BYTES
        {
            to.args = [&to.args[..], &[TYPED]].concat().into();
        }
        Ok(to)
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
    /// Reads the JSON of a reply.
    pub fn decode_reply(reply: &[u8]) -> Result<T> {
        json::decode("the reply", reply)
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

    /// A call to the role at this address. `is_alike` compares `args` with what is read back.
    pub fn call<T, A>(
        &self,
        method: &str,
        is_query: bool,
        args: &A,
        is_alike: fn(&A, &A) -> bool,
    ) -> Call<T>
    where
        T: Serialize,
        A: Serialize + DeserializeOwned,
    {
        let args = json::encode_compared("the argument", args, limits::MESSAGE_BYTES, is_alike);
        let is_unlike = matches!(args, Ok(Err(_)));
        let call = self.encoded(method, is_query, args.and_then(|args| args));
        Call { writer: Some(json::written), is_unlike, ..call }
    }

    fn encoded<T>(&self, method: &str, is_query: bool, args: Result<Bytes>) -> Call<T> {
        let invocation = self.0.clone().and_then(|role| {
            // The engine's own messages start with a sign, and no role may imitate them.
            if !method.starts_with(|c: char| c.is_alphabetic() || c == '_')
                || method.len() > Invocation::MAX_METHOD_BYTES
            {
                return Err(Error::NoSuchMethod(alloc::format!("{method:?} is no method's name")));
            }
            Ok(Invocation { role, method: SmolStr::new(method), args: args? })
        });
        Call { invocation, is_query, is_unlike: false, writer: None, reply: PhantomData }
    }
}

/// Whether a role's argument has records, with only the fields that its build knows.
pub(crate) fn is_typed(args: &[u8]) -> bool {
    args.last() == Some(&TYPED)
}
