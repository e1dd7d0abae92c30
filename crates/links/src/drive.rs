//! The event loop.

use crate::alarm::Alarm;
use std::future::poll_fn;
use std::io;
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
pub fn drive<T>(round: impl FnMut(&mut Context) -> Next<T>) -> io::Result<impl Future<Output = T>> {
    Ok(run(Alarm::new()?, round))
}

async fn run<T>(mut alarm: Alarm, mut round: impl FnMut(&mut Context) -> Next<T>) -> T {
    loop {
        let rounds = poll_fn(|cx| match round(cx) {
            Next::Again => Poll::Ready(None),
            Next::Exit(value) => Poll::Ready(Some(value)),
            Next::Wait(None) => Poll::Pending,
            Next::Wait(Some(until)) => alarm.poll(cx, until).map(|()| None),
        });
        // A round bounds its own work, and tokio's budget would cut a batch short.
        match tokio::task::unconstrained(rounds).await {
            Some(value) => return value,
            None => tokio::task::yield_now().await,
        }
    }
}
