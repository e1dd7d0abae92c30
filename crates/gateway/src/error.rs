//! Errors, and the status that each is given.

use crate::reply::{self, Reply};
use hyper::StatusCode;
use hyper::header::{ALLOW, HeaderName, HeaderValue, RETRY_AFTER, WWW_AUTHENTICATE};
use selvedge_types::Duration;
use selvedge_types::file::{FileError, WriteError};
use selvedge_types::operation::{Failure, RoleError};
use serde_json::json;

const NEEDS_OPERATOR: HeaderName = HeaderName::from_static("selvedge-needs-operator");

/// A request that failed.
#[derive(Debug)]
pub struct Error {
    status: StatusCode,
    /// For programs. It never changes.
    code: &'static str,
    /// For people.
    cause: String,
    headers: Vec<(HeaderName, HeaderValue)>,
    stamp: Option<String>,
    pub is_unfinished: bool,
}

impl WriteError for Error {
    fn refusal(&self) -> Option<&str> {
        (self.status == StatusCode::SERVICE_UNAVAILABLE).then_some(&self.cause)
    }
}

impl Error {
    pub fn new(status: StatusCode, code: &'static str, cause: impl ToString) -> Error {
        Error {
            status,
            code,
            cause: cause.to_string(),
            headers: Vec::new(),
            stamp: None,
            is_unfinished: false,
        }
    }

    pub fn with(mut self, name: HeaderName, value: impl Into<HeaderValue>) -> Error {
        self.headers.push((name, value.into()));
        self
    }

    pub fn wants_stamp(&self) -> bool {
        self.status == StatusCode::PRECONDITION_REQUIRED
    }

    pub fn with_stamp(self, stamp: String) -> Error {
        Error { stamp: Some(stamp), ..self }
    }

    /// Whether a version lacks a chunk.
    pub fn is_broken(&self) -> bool {
        self.code == "broken"
    }

    pub fn cause(&self) -> &str {
        &self.cause
    }

    pub fn invalid(cause: impl ToString) -> Error {
        Error::new(StatusCode::BAD_REQUEST, "invalid", cause)
    }

    pub fn not_found(cause: impl ToString) -> Error {
        Error::new(StatusCode::NOT_FOUND, "not_found", cause)
    }

    pub fn too_large(cause: impl ToString) -> Error {
        Error::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", cause)
    }

    /// Certainly not done.
    pub fn refused(cause: impl ToString, retry_after: Duration) -> Error {
        let seconds = retry_after.as_millis().div_ceil(1000).max(1) as u64;
        Error::new(StatusCode::SERVICE_UNAVAILABLE, "refused", cause).with(RETRY_AFTER, seconds)
    }

    /// Certainly not done, and no peer will do it until an operator acts.
    fn needs_operator(cause: impl ToString) -> Error {
        Error::refused(cause, Failure::OPERATOR_WAIT)
            .with(NEEDS_OPERATOR, HeaderValue::from_static("true"))
    }

    /// The client did not send the whole of its request.
    pub fn unfinished(status: StatusCode, code: &'static str, cause: impl ToString) -> Error {
        Error { is_unfinished: true, ..Error::new(status, code, cause) }
    }

    /// Takes back a refusal's claim that nothing was done, since `done` came before it.
    pub fn after(self, done: &str) -> Error {
        match self.refusal() {
            Some(cause) => Failure::Unknown(format!("{done}: {cause}")).into(),
            None => self,
        }
    }

    pub fn wrong_method(allowed: &'static str) -> Error {
        let cause = format!("this path takes {allowed}");
        Error::new(StatusCode::METHOD_NOT_ALLOWED, "wrong_method", cause)
            .with(ALLOW, HeaderValue::from_static(allowed))
    }

    /// Whether another try may end otherwise.
    pub fn may_pass(&self) -> bool {
        [StatusCode::SERVICE_UNAVAILABLE, StatusCode::GATEWAY_TIMEOUT].contains(&self.status)
    }

    /// All of it, for where an answer's head has gone already.
    pub fn json(&self) -> Vec<u8> {
        let all =
            json!({ "status": self.status.as_u16(), "error": self.code, "cause": self.cause });
        all.to_string().into()
    }

    pub fn into_reply(self) -> Reply {
        let mut body = json!({ "error": self.code, "cause": self.cause });
        if let Some(stamp) = self.stamp {
            body["stamp"] = stamp.into();
        }
        let mut reply = reply::json(&body);
        *reply.status_mut() = self.status;
        reply.headers_mut().extend(self.headers);
        if self.status == StatusCode::UNAUTHORIZED {
            for scheme in ["Bearer", "Basic realm=\"Selvedge: give a token as the password\""] {
                reply.headers_mut().append(WWW_AUTHENTICATE, HeaderValue::from_static(scheme));
            }
        }
        reply
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Error {
        let (status, code) = match &failure {
            Failure::Refused { cause, retry_after: Failure::OPERATOR_WAIT } => {
                return Error::needs_operator(cause);
            }
            Failure::Refused { cause, retry_after } => return Error::refused(cause, *retry_after),
            Failure::Unknown(_) => (StatusCode::GATEWAY_TIMEOUT, "unknown"),
            Failure::Invalid(cause) => return Error::invalid(cause),
            Failure::TooLarge(cause) => return Error::too_large(cause),
            Failure::Forbidden(_) => (StatusCode::FORBIDDEN, "forbidden"),
            Failure::NoSuchKind(_) => (StatusCode::NOT_FOUND, "no_such_kind"),
            Failure::Gone(_) => (StatusCode::GONE, "gone"),
            Failure::Fenced(_) => (StatusCode::CONFLICT, "fenced"),
        };
        Error::new(status, code, failure)
    }
}

impl From<FileError> for Error {
    fn from(error: FileError) -> Error {
        Error::invalid(error)
    }
}

impl From<selvedge_dataset::Error> for Error {
    fn from(error: selvedge_dataset::Error) -> Error {
        use selvedge_dataset::Error::{Broken, Fabric, Invalid, NotFound, Retired, Role};
        match error {
            _ if error.is_outdated() => {
                Error::new(StatusCode::PRECONDITION_FAILED, "precondition_failed", error)
            }
            _ if error.is_conflict() => Error::new(StatusCode::CONFLICT, "conflict", error),
            NotFound(cause) => Error::not_found(cause),
            Retired(cause) => Error::new(StatusCode::GONE, "retired", cause),
            Invalid(cause) => Error::invalid(cause),
            // A mirror would take 404 to mean that the version has no such file.
            Broken(cause) => Error::new(StatusCode::INTERNAL_SERVER_ERROR, "broken", cause),
            Role(error) => error.into(),
            Fabric(failure) => failure.into(),
        }
    }
}

impl From<RoleError> for Error {
    fn from(error: RoleError) -> Error {
        let (status, code) = match &error {
            RoleError::NoSuchMethod(_) => (StatusCode::NOT_FOUND, "no_such_method"),
            RoleError::BadArgument(_) => (StatusCode::BAD_REQUEST, "bad_argument"),
            RoleError::Rejected(_) => (StatusCode::CONFLICT, "rejected"),
            RoleError::TooLarge(cause) => return Error::too_large(cause),
            RoleError::Crashed(_) => (StatusCode::INTERNAL_SERVER_ERROR, "role_failed"),
            RoleError::Suspended(cause) => return Error::needs_operator(cause),
            RoleError::Forbidden(_) => (StatusCode::FORBIDDEN, "forbidden"),
            RoleError::KeyReused => (StatusCode::UNPROCESSABLE_ENTITY, "key_reused"),
        };
        Error::new(status, code, error)
    }
}
