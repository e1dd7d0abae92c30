//! The API that Selvedge roles are written against, and the engine that runs their turns.
#![no_std]
#![allow(missing_docs, unused, clippy::todo)]

extern crate alloc;

#[path = "engine/port.rs"]
mod port;
use alloc::{string::String, sync::Arc, vec::Vec};
pub use port::*;
use selvedge_types::{
    Bytes, Rng, SmolStr,
    operation::{OutsideEffect, RoleError},
};

pub const PLANTED: &[&str] = &[];
pub trait Role: 'static {}
pub trait Resource: Send + Sync {
    fn apply(&self, effect: &OutsideEffect) -> Result<Bytes, String>;
}
#[derive(Clone, Copy, Debug, Default)]
pub struct Tuning {}
impl Tuning {
    pub fn draw(rng: &mut Rng) -> Tuning {
        Tuning {}
    }
}
#[derive(Clone, Debug, Default)]
pub struct Registry {}
impl Registry {
    pub fn stock() -> Registry {
        Registry {}
    }
    pub fn with_role<R: Role>(self) -> Registry {
        self
    }
    pub fn with_guard(self, guard: Guard) -> Registry {
        self
    }
    pub fn with_tuning(self, tuning: Tuning) -> Registry {
        self
    }
    pub fn with_resource(self, name: &str, resource: impl Resource + 'static) -> Registry {
        self
    }
    pub fn resource(&self, name: &str) -> Option<&Arc<dyn Resource>> {
        None
    }
    pub fn kinds(&self) -> Vec<SmolStr> {
        alloc::vec!["list".into()]
    }
    pub fn is_query(&self, kind: &str, method: &str) -> Option<bool> {
        todo!()
    }
    pub fn turn(&self, state: &State, env: &Env, input: Input) -> Turn {
        todo!()
    }
    pub fn query(
        &self,
        state: &State,
        env: &Env,
        method: &str,
        args: &Bytes,
    ) -> Result<Bytes, RoleError> {
        todo!()
    }
}
pub fn outbox(state: &State, after: u64) -> impl Iterator<Item = (u64, Effect)> + '_ {
    core::iter::empty()
}
