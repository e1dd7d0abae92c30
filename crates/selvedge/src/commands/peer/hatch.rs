//! Passes a gateway's listeners from one process to the next, so that clients wait and are not refused.
//!
//! A peer's standard input is a socket to its `host`. Each message is one byte, and `L` brings
//! listeners. A host of any earlier release may be at the other end, so **this must never change.**

use anyhow::Result;
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketFlags, SocketType, recv, recvmsg, send, sendmsg,
    socketpair,
};
use std::io::{IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use tokio::net::TcpListener;

const LISTENERS: u8 = b'L';
const SPACE: usize = rustix::cmsg_space!(ScmRights(16));
const AT_ONCE: SendFlags = SendFlags::DONTWAIT.union(SendFlags::NOSIGNAL);

/// What the next SIGTERM is for.
#[derive(Clone, Copy, PartialEq)]
#[repr(u8)]
pub enum Why {
    /// Another process follows its orderly stop.
    Replaced = b'R',
    /// All the fabric's peers are about to be killed and replaced.
    Switching = b'S',
}

/// One end of that socket. If a message is lost, the next process binds listeners of its own.
pub struct Hatch(OwnedFd);

impl Hatch {
    /// The host's end, and the peer's standard input.
    pub fn pair() -> Result<(Hatch, OwnedFd)> {
        let ends =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        Ok((Hatch(ends.0), ends.1))
    }

    pub fn to_host() -> Result<Hatch> {
        Ok(Hatch(std::io::stdin().as_fd().try_clone_to_owned()?))
    }

    pub fn tell(&self, why: Why) {
        let _ = send(&self.0, &[why as u8], AT_ONCE);
    }

    pub fn told(&self) -> Option<Why> {
        [Why::Replaced, Why::Switching].into_iter().find(|it| self.next() == *it as u8)
    }

    fn next(&self) -> u8 {
        let mut byte = [0];
        let mut peek = || recv(&self.0, &mut byte, RecvFlags::DONTWAIT | RecvFlags::PEEK);
        // If the other end has closed with a message unread, the first call only reports that.
        let _ = peek().or_else(|_| peek());
        byte[0]
    }

    pub fn put(&self, listeners: &[OwnedFd]) {
        let (mut space, all) =
            ([MaybeUninit::uninit(); SPACE], Vec::from_iter(listeners.iter().map(AsFd::as_fd)));
        let mut control = SendAncillaryBuffer::new(&mut space);
        if !all.is_empty() && control.push(SendAncillaryMessage::ScmRights(&all)) {
            let _ = sendmsg(&self.0, &[IoSlice::new(&[LISTENERS])], &mut control, AT_ONCE);
        }
    }

    pub fn take(&self) -> Option<Vec<OwnedFd>> {
        (self.next() == LISTENERS).then_some(())?;
        let mut space = [MaybeUninit::uninit(); SPACE];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        recvmsg(&self.0, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::CMSG_CLOEXEC)
            .ok()?;
        control.drain().find_map(|it| match it {
            RecvAncillaryMessage::ScmRights(listeners) => Some(listeners.collect()),
            _ => None,
        })
    }
}

/// The one of `inherited` that listens at `address`, or else a new one.
pub fn listen(inherited: &[OwnedFd], address: SocketAddr) -> Result<TcpListener> {
    for listener in inherited {
        let listener = std::net::TcpListener::from(listener.try_clone()?);
        if listener.local_addr()? == address {
            return Ok(TcpListener::from_std(listener)?);
        }
    }
    selvedge_live::listen(address)
}
