//! Lends links with much to send to other threads, so that one pool can fill several cores.
//!
//! Encrypting and writing are three quarters of what a large read costs. A hand-over costs two
//! wake-ups, so only a pool that is sending fast makes any.

use super::Links;
use super::link::{Phase, Socket};
use super::transfer::TURNS;
use crate::stream::Stream;
use crate::wake::Key;
use crate::wire::Outbox;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};
use tokio::sync::oneshot::{self, error::TryRecvError};

/// A link with less than this to send is not worth a hand-over.
const LEAST_BYTES: usize = 512 << 10;

/// The way back of a link that another thread is writing to.
pub type Loan = oneshot::Receiver<io::Result<(Box<Stream>, Outbox)>>;

impl Links {
    /// Has another thread give the link its turn at writing, if that is worthwhile.
    pub(super) fn lend(&mut self, key: Key) -> bool {
        let link = &mut self.links[key];
        let is_worthwhile = self.is_streaming
            && link.outbox.bytes() >= LEAST_BYTES
            && link.phase == Phase::InUse
            && link.remote.is_some()
            && matches!(&link.socket, Socket::Open(stream) if !stream.tls.wants_write())
            && rustix::thread::sched_getaffinity(None).is_ok_and(|cores| cores.count() > 1);
        if !is_worthwhile {
            return false;
        }
        let Ok(permit) = Arc::clone(&self.helpers).try_acquire_owned() else { return false };
        let (sender, loan) = oneshot::channel();
        let Socket::Open(mut stream) = std::mem::replace(&mut link.socket, Socket::Away(loan))
        else {
            unreachable!("the link was just seen to be open");
        };
        let (mut outbox, waker) = (link.outbox.lend(), link.waker.clone());
        tokio::task::spawn_blocking(move || {
            let result = write(&mut Context::from_waker(&waker), &mut stream, &mut outbox);
            drop((permit, sender.send(result.map(|()| (stream, outbox)))));
            waker.wake();
        });
        true
    }

    /// Gives the link's stream if its thread has finished, and queues again what was not sent.
    pub(super) fn recall(&mut self, key: Key, loan: &mut Loan) -> io::Result<Option<Box<Stream>>> {
        let (stream, unsent) = match loan.try_recv() {
            Ok(returned) => returned?,
            Err(TryRecvError::Empty) => return Ok(None),
            Err(closed) => return Err(io::Error::other(closed)),
        };
        self.traffic.queued_bytes -= self.links[key].outbox.take_back(unsent);
        Ok(Some(stream))
    }
}

fn write(cx: &mut Context, stream: &mut Stream, outbox: &mut Outbox) -> io::Result<()> {
    let mut stage = Vec::new();
    for _ in 0..TURNS {
        if let Poll::Pending | Poll::Ready(0) = stream.write(cx, outbox, false, &mut stage)? {
            break;
        }
    }
    Ok(())
}
