//! The event loop.

use std::future::poll_fn;
use std::pin::pin;
use std::task::{Context, Poll};
use std::time::Instant;

/// What a round asks for next.
pub enum Next<T> {
    /// Work is left. Other tasks and the sockets get a turn first.
    Again,
    /// Nothing to do until a waker fires or this time comes.
    Wait(Option<Instant>),
    /// The loop ends.
    Exit(T),
}

/// Calls `round` whenever it has work, with one timer for the whole task.
pub async fn drive<T>(mut round: impl FnMut(&mut Context) -> Next<T>) -> T {
    let mut timer = pin!(tokio::time::sleep_until(Instant::now().into()));
    loop {
        let rounds = poll_fn(|cx| match round(cx) {
            Next::Again => Poll::Ready(None),
            Next::Exit(value) => Poll::Ready(Some(value)),
            Next::Wait(None) => Poll::Pending,
            Next::Wait(Some(until)) => {
                if timer.deadline() != until.into() {
                    timer.as_mut().reset(until.into());
                }
                timer.as_mut().poll(cx).map(|()| None)
            }
        });
        // A round bounds its own work, and tokio's budget would cut a batch short.
        match tokio::task::unconstrained(rounds).await {
            Some(value) => return value,
            None => tokio::task::yield_now().await,
        }
    }
}
