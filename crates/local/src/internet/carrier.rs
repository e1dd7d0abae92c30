//! The relay's threads, each of which carries both ways for some of the sites.
//!
//! Waking a thread costs more than carrying a packet, so there are few, and they wake on a grid.

use super::hosts::SITE_MTU;
use super::relay::{Inbound, Outbound, Relay};
use anyhow::Result;
use mio::{Events, Interest, Poll, Token, unix::SourceFd};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use selvedge_types::{Duration, Time};
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Arc, atomic::Ordering::Relaxed};

/// The name of the threads.
pub const RELAY_THREAD: &str = "relay";
/// The relay can need over a quarter of a busy machine, and a full thread passes for a full line.
const CORES_FOR_A_THREAD: usize = 2;
/// Threads wake for held packets at multiples of this, so a packet may be this late.
const GRAIN: Duration = Duration::from_micros(250);
/// How soon an idle thread sees that the relay has stopped.
const LONGEST_SLEEP: Duration = Duration::from_millis(100);
/// The packets read from one host before the others have a turn.
const READS_IN_A_TURN: usize = 32;
/// A relay that waits for a core adds delay that no scenario asked for.
const PRIORITY: i32 = -15;
const TIMER: Token = Token(usize::MAX);

struct Carrier {
    sites: Vec<(Outbound, Inbound)>,
    /// By token: a host, and its site's place in `sites`.
    hosts: Vec<(usize, usize)>,
    poll: Poll,
    timer: OwnedFd,
    rings_at: Time,
}

/// Deals the sites out among new threads, which end when the relay has stopped.
pub fn start(relay: &Arc<Relay>, sites: Vec<(Outbound, Inbound)>) -> Result<()> {
    let threads = std::thread::available_parallelism()?.get().div_ceil(CORES_FOR_A_THREAD);
    let mut shares = Vec::from_iter((0..threads).map(|_| Vec::new()));
    sites.into_iter().zip(0..).for_each(|(site, number)| shares[number % threads].push(site));
    for sites in shares.into_iter().filter(|sites| !sites.is_empty()) {
        let (carrier, relay) = (Carrier::new(relay, sites)?, relay.clone());
        std::thread::Builder::new().name(RELAY_THREAD.into()).spawn(move || {
            // Only a privileged user may, and the relay works without it.
            _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), PRIORITY);
            carrier.run(&relay);
        })?;
    }
    Ok(())
}

impl Carrier {
    fn new(relay: &Relay, sites: Vec<(Outbound, Inbound)>) -> Result<Carrier> {
        let (poll, mut hosts) = (Poll::new()?, Vec::new());
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        let watch =
            |fd, token| poll.registry().register(&mut SourceFd(&fd), token, Interest::READABLE);
        watch(timer.as_raw_fd(), TIMER)?;
        for (number, host) in relay.hosts.all.iter().enumerate() {
            if let Some(place) = sites.iter().position(|(_, inbound)| inbound.site == host.site) {
                watch(host.device.as_raw_fd(), Token(hosts.len()))?;
                hosts.push((number, place));
            }
        }
        Ok(Carrier { sites, hosts, poll, timer, rings_at: Time(0) })
    }

    fn run(mut self, relay: &Relay) {
        let notices = self.sites.iter().map(|(_, inbound)| inbound.notice(relay));
        let notice = notices.fold(LONGEST_SLEEP, Duration::min);
        let (mut events, mut readable) = (Events::with_capacity(256), Vec::<Token>::new());
        let mut buffer = vec![0; SITE_MTU];
        while !relay.is_stopped.load(Relaxed) {
            readable.retain(|token| self.read(relay, self.hosts[token.0], &mut buffer));
            let now = relay.now();
            let due = self.sites.iter_mut().map(|(_, inbound)| inbound.release(relay, now));
            let next = due.fold(now + notice, Time::min);
            let timeout = (!readable.is_empty()).then_some(Duration::ZERO);
            if timeout.is_none() {
                self.ring_by(relay.now(), next);
            }
            // It fails only when a signal interrupts it.
            _ = self.poll.poll(&mut events, timeout);
            readable.extend(events.iter().map(|event| event.token()).filter(|&it| it != TIMER));
            readable.sort_unstable();
            readable.dedup();
        }
    }

    /// Gives a host its turn, and says whether it may have sent more.
    fn read(&mut self, relay: &Relay, (host, place): (usize, usize), buffer: &mut [u8]) -> bool {
        (0..READS_IN_A_TURN).all(|_| {
            let read = relay.hosts.all[host].device.recv(buffer);
            read.map(|size| self.sites[place].0.carry(relay, host, &buffer[..size])).is_ok()
        })
    }

    fn ring_by(&mut self, now: Time, due: Time) {
        let at = Time(due.0.max(now.0 + 1).next_multiple_of(GRAIN.as_nanos() as u64));
        if self.rings_at <= now || at < self.rings_at {
            let wait = Timespec::try_from(at - now).expect("the wait is short");
            let once = Itimerspec { it_value: wait, it_interval: Timespec::default() };
            timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once).expect("it is open");
            self.rings_at = at;
        }
    }
}
