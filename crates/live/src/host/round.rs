//! One round of the event loop: read every socket, take a turn of inputs, flush once, write once.

use super::resources::Resources;
use super::{Host, PeerHandle, Removed, StartsOver};
use crate::Replaced;
use anyhow::{Result, anyhow};
use selvedge_links::{Arrival, Command, Mailbox, Next};
use selvedge_peer::{Inbox, Input, Pressure};
use selvedge_role::Registry;
use selvedge_types::disk::{DiskOp, DiskRequest};
use selvedge_types::net::KernelProbe;
use selvedge_types::operation::Operation;
use selvedge_types::{Duration, Event, OpId, Time};
use std::collections::VecDeque;
use std::task::Context;

/// The most commands taken in one round, so that the gateway can't starve the links.
const COMMANDS_PER_ROUND: usize = 1024;
/// The most that is read from the page cache in one round. A call to a role waits for several rounds.
const READ_BYTES_PER_ROUND: u64 = 2 << 20;
/// After reading this much, it is sent while it is still in the processor's cache.
const READ_BYTES_PER_WRITE: u64 = 512 << 10;

pub struct EventLoop {
    host: Host,
    mailbox: Mailbox<Host>,
    handle: PeerHandle,
    resources: Resources,
    arrivals: Vec<Arrival>,
    inbox: Inbox,
    /// Reads that the core has asked for, and that the page cache may answer, each with the time
    /// at which its round began.
    reads: VecDeque<(Time, DiskRequest)>,
    began: Time,
    next_tick: Time,
    /// The view whose addresses the links keep for its members.
    reserved: Option<selvedge_types::ViewVersion>,
    ending: Option<Result<()>>,
}

impl EventLoop {
    pub fn new(host: Host, mailbox: Mailbox<Host>, handle: PeerHandle, registry: Registry) -> Self {
        let (arrivals, reads) = (Vec::new(), VecDeque::new());
        EventLoop {
            host,
            mailbox,
            handle,
            resources: Resources::new(registry),
            arrivals,
            inbox: Inbox::default(),
            reads,
            began: Time(0),
            next_tick: Time::NEVER,
            reserved: None,
            ending: None,
        }
    }

    pub fn round(&mut self, cx: &mut Context) -> Next<Result<()>> {
        let began = self.host.clock.now().time;
        self.began = began;
        let commands_left = self.take_inputs(cx);
        self.dispatch();
        self.read();
        self.probe();
        while std::mem::take(&mut self.host.unflushed) {
            let host = &mut self.host;
            self.next_tick = host.peer.flush(host.clock.now(), &mut host.out);
            self.probe();
            self.dispatch();
        }

        let Host { peer, clock, links, disk, logbook, boot_record, .. } = &mut self.host;
        let traffic = links.traffic();
        peer.set_wan_bytes(traffic.wan_bytes_sent, traffic.wan_bytes);
        logbook.check(|| peer.is_ready(clock.now()), traffic.wan_bytes, peer.frames_received());
        // A checker must find an activation on record before it can see any of its effects.
        logbook.flush();
        links.set_claim(peer.claim());
        links.flush();
        peer.on_sent(clock.now().time);
        peer.book_upload(began, links.take_overhead());
        let view = peer.view_for_claims(began);
        let version = view.map(|view| view.version());
        if std::mem::replace(&mut self.reserved, version) != version {
            links.reserve(view.cloned());
        }
        if disk.is_replaced() {
            boot_record.erase();
            self.ending.get_or_insert(Err(Replaced.into()));
        }
        boot_record.keep(self.ending.is_some());
        if let Some(ending) = self.ending.take() {
            return Next::Exit(ending);
        }
        if commands_left || links.is_busy() || !(self.reads.is_empty() && self.inbox.is_empty()) {
            return Next::Again;
        }
        let deadlines = [clock.instant(self.next_tick), disk.deadline(), logbook.deadline()];
        Next::Wait(deadlines.into_iter().flatten().chain([links.deadline()]).min())
    }

    fn read_sockets(&mut self, cx: &mut Context) {
        // Reads left from earlier rounds wait for the processor, and new frames wait behind them.
        let backlog = self.reads.front().map_or(Time::NEVER, |&(since, _)| since);
        let Host { peer, links, clock, .. } = &mut self.host;
        if self.began >= peer.looks_from() {
            links.read_quiet();
        }
        links.poll(cx, &mut self.arrivals);
        for arrival in self.arrivals.drain(..) {
            self.inbox.push(match arrival {
                Arrival::Frame { from, access, frame, arrived } => {
                    let pressure = Pressure::at(clock.time_of(arrived).min(backlog));
                    Input::Frame { from, access, frame, pressure }
                }
                Arrival::Datagram { from, bytes, stride, arrived } => Input::Datagram {
                    from,
                    bytes,
                    stride,
                    arrived: clock.time_of(arrived).min(backlog),
                },
                Arrival::Link { to, event } => Input::Link { to, event },
                Arrival::AddressTaken(cause) => Input::AddressTaken(cause),
                Arrival::Removed(history) if peer.shares(history) => Input::Removed,
                Arrival::Removed(_) => continue,
                Arrival::Expired(cause) => {
                    // A peer that has a view has been let in, and that member's view is old.
                    if peer.view().is_none() {
                        self.ending = Some(Err(anyhow!(cause)));
                    }
                    continue;
                }
                // Nobody waits for the outcome. If the token is bad, an event closes the link.
                Arrival::Shown(token, client) => Input::Submit {
                    op: OpId::for_patron(client, 0),
                    operation: Operation::Identify(token),
                },
                Arrival::Rejected { to, cause } => {
                    tracing::warn!(%to, cause, "a link was refused");
                    continue;
                }
            });
        }
    }

    fn take_turn(&mut self) {
        let host = &mut self.host;
        let (began, mut lasted) = (host.clock.now().time, Duration::ZERO);
        while let Some(mut input) = self.inbox.next(lasted) {
            if let Input::Frame { from, pressure, .. } = &mut input {
                pressure.unsent = host.links.unsent(*from);
                pressure.quality = host.links.quality(*from);
            }
            let now = host.clock.now();
            host.handle_at(now, input);
            lasted = now.time - began;
            // The next frame's pressure must count these. None leaves before the flush.
            host.out.sends.drain(..).for_each(|outgoing| host.links.send(outgoing));
        }
    }

    /// Says whether commands may be left.
    fn take_inputs(&mut self, cx: &mut Context) -> bool {
        self.read_sockets(cx);
        self.take_turn();
        let host = &mut self.host;
        while let Some(done) = host.disk.poll(cx).filter(|_| !host.disk.is_replaced()) {
            host.handle(Input::Disk(done));
        }
        let mut commands = 0;
        while commands < COMMANDS_PER_ROUND
            && let Some(command) = self.mailbox.poll(cx)
        {
            commands += 1;
            match command {
                Command::Submit(op, operation) => host.handle(Input::Submit { op, operation }),
                Command::Visit(visit) => visit(host),
            }
        }
        if self.next_tick <= host.clock.now().time {
            host.handle(Input::Tick);
        }
        commands == COMMANDS_PER_ROUND
    }

    fn probe(&mut self) {
        let host = &mut self.host;
        for probe in std::mem::take(&mut host.out.kernel_probes) {
            match probe {
                KernelProbe::Send(to) => {
                    let ack = host.probes.probe(to);
                    host.handle(Input::Probed { to, ack });
                }
                KernelProbe::Close(to) => host.probes.close(to),
            }
        }
    }

    fn read(&mut self) {
        let (mut total, mut written) = (0, 0);
        while total < READ_BYTES_PER_ROUND
            && let Some((_, request)) = self.reads.pop_front()
        {
            if let DiskOp::Read { len, .. } = request.op {
                total += u64::from(len).max(4096);
            }
            if let Some(done) = self.host.disk.submit(request) {
                self.host.handle(Input::Disk(done));
                self.dispatch();
            }
            if total - written >= READ_BYTES_PER_WRITE {
                written = total;
                self.host.logbook.flush();
                self.host.links.flush();
            }
        }
    }

    /// Hands the core's outputs to the adapters.
    fn dispatch(&mut self) {
        crate::watchdog::on_round(&self.host.peer);
        self.host.restored.iter_mut().for_each(|mark| mark.follow(self.host.peer.restoring()));
        let (backup, is_changing) = (self.host.peer.backup(), self.host.disk.is_changing());
        let is_changing = is_changing || !self.host.out.disk.is_empty();
        if let Some(result) = self.host.backup_record.follow(backup, is_changing) {
            self.host.handle(Input::BackupRecorded(result));
        }
        let Host {
            peer,
            out,
            links,
            disk,
            boot_record,
            logbook,
            is_leaving,
            is_parting,
            views,
            ..
        } = &mut self.host;
        if let Err(error) = out.boot_record.drain(..).try_for_each(|it| boot_record.write(&it)) {
            self.ending = Some(Err(error));
        }
        for request in out.disk.drain(..) {
            match &request.op {
                DiskOp::Read { .. } => self.reads.push_back((self.began, request)),
                _ => disk.start_on_thread(request),
            }
        }
        for event in out.events.drain(..) {
            match &event {
                Event::Stopped => {
                    self.ending.get_or_insert(match peer.was_removed() && !*is_leaving {
                        true => Err(Removed("this peer was removed from the fabric".into()).into()),
                        false => Ok(()),
                    });
                }
                Event::Fatal(cause) if peer.was_removed() => {
                    self.ending = Some(Err(Removed(cause.clone()).into()));
                }
                Event::Fatal(cause)
                    if peer.starts_over() || cause == selvedge_peer::SHELVES_ARE_DAMAGED =>
                {
                    self.ending = Some(Err(StartsOver(cause.clone()).into()));
                }
                Event::Fatal(cause) => {
                    if peer.has_vacated()
                        && let Err(error) = crate::vacated::mark_own(disk.path())
                    {
                        tracing::error!("can't keep peers from starting on this folder: {error}");
                    }
                    self.ending = Some(Err(anyhow!("{cause}")));
                }
                Event::TokenRefused { token, cause } => links.dismiss(*token, cause),
                Event::ViewAdopted { version, .. } => {
                    is_parting.send_replace(peer.is_parting());
                    let view = peer.view().cloned();
                    views.send_replace(view.clone());
                    crate::watchdog::on_view(view.clone());
                    view.iter()
                        .filter(|view| view.version() == *version)
                        .for_each(|view| logbook.describe(view));
                    view.iter().for_each(|view| links.locate(view.clone()));
                    links.set_history(peer.history());
                    links.ban(move |name| view.as_ref().is_some_and(|view| view.was_removed(name)));
                }
                _ => {}
            }
            logbook.event(event);
        }
        if self.ending.is_some() {
            logbook.record_wan_bytes(links.traffic().wan_bytes);
        }
        out.sends.drain(..).for_each(|outgoing| links.send(outgoing));
        out.datagrams.drain(..).for_each(|datagram| links.send_datagram(datagram));
        for dial in out.dials.drain(..) {
            let (to, handle, answers) = (dial.address, self.handle.clone(), links.dial_back(dial));
            tokio::spawn(async move {
                let input = Input::Dialled { to, connected: answers.await };
                handle.visit(move |host| host.handle(input)).await
            });
        }
        for check in out.address_checks.drain(..) {
            let (address, handle) = (check.address, self.handle.clone());
            let found = links.identify(check);
            tokio::spawn(async move {
                let input = Input::AddressChecked { address, found: found.await };
                handle.visit(move |host| host.handle(input)).await
            });
        }
        for name in out.look_ups.drain(..) {
            let handle = self.handle.clone();
            tokio::spawn(async move {
                let found = tokio::net::lookup_host(name.as_str()).await.map(Vec::from_iter);
                let input = Input::LookedUp { found: found.unwrap_or_default(), name };
                handle.visit(move |host| host.handle(input)).await
            });
        }
        out.outcomes.drain(..).for_each(|(op, outcome)| self.mailbox.finish(op, outcome));
        for (op, effect) in out.outside.drain(..) {
            let (answer, handle) = (self.resources.apply(effect), self.handle.clone());
            tokio::spawn(async move {
                let result = answer.await;
                handle.visit(move |host| host.handle(Input::Outside { op, result })).await
            });
        }
    }
}
