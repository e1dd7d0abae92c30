//! QUIC for distant links: quinn's protocol, the core's congestion control, and parity below both.
//!
//! A connection is only ever added to a TCP link whose hello has been checked. That link still
//! says who is at the other end, and when the process there has died.

mod connection;
mod control;
mod losses;
mod run;
mod settings;
mod streams;
mod udp;

pub use connection::Connection;
pub use run::Run;
pub use settings::Origin;

use crate::trust::tls::ANY_PEER;
use crate::wake::Key;
use crate::wire::{Outbox, Ticket};
use anyhow::{Context as _, Result};
use connection::Output;
use control::Control;
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    ClientConfig, ConnectionHandle, ConnectionId, DatagramEvent, EcnCodepoint, Endpoint,
    EndpointEvent, Incoming, ServerConfig,
};
use quinn_udp::RecvMeta;
use selvedge_net::congestion::Congestion;
use selvedge_net::datagram::Header;
use selvedge_net::fec;
use selvedge_types::net::{Datagram, Lane};
use selvedge_types::{SmolStr, Table, Time};
use std::collections::BTreeSet;
use std::mem::take;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::task::Context;
use std::time::{Duration, Instant};
use udp::{Batch, READ_BYTES, READS, Udp};

/// The place of the listening socket. Those for dialling by IPv4 and by IPv6 follow it.
const LISTENER: usize = 0;
/// QUIC's packets may always have this size, so a smaller one ends what its sender had.
const FULL_PACKET_BYTES: usize = 1200;
/// Pieces are put in order with so many runs at most, since anybody can send runs.
const MERGED_RUNS: usize = 64;

/// The links that connections belong to.
pub trait Owners {
    fn connection(&mut self, key: Key) -> Option<&mut Connection>;
    /// Spends the ticket with this id, if a link has offered it.
    fn redeem(&mut self, id: &[u8]) -> Option<(Key, Ticket, Origin)>;
    fn adopt(&mut self, key: Key, connection: Connection);
}

/// What the connections of one pool share.
pub struct Quic {
    endpoint: Endpoint,
    dial: ClientConfig,
    accept: Option<ServerConfig>,
    sockets: [Option<Udp>; 3],
    by_handle: Table<ConnectionHandle, Key>,
    /// Parity names no connection, so it goes to the one last heard from its address.
    by_address: Table<(usize, SocketAddr), Key>,
    timers: BTreeSet<(Instant, Key)>,
    epoch: Instant,
    /// What the connections to each site have learned of the path there.
    sites: Table<SmolStr, Congestion>,
    read_buffer: Vec<u8>,
    batch: Batch,
    packets: Vec<u8>,
    pub repaired: u64,
}

impl Quic {
    pub fn new(tls: Arc<rustls::ClientConfig>) -> Result<Quic> {
        Ok(Quic {
            endpoint: Endpoint::new(Arc::default(), None, true, None),
            dial: ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls)?)),
            accept: None,
            sockets: Default::default(),
            by_handle: Table::default(),
            by_address: Table::default(),
            timers: BTreeSet::new(),
            epoch: Instant::now(),
            sites: Table::default(),
            read_buffer: vec![0; READS * READ_BYTES],
            batch: Batch::default(),
            packets: Vec::new(),
            repaired: 0,
        })
    }

    pub fn listen(&mut self, address: SocketAddr, tls: Arc<rustls::ServerConfig>) -> Result<()> {
        let socket = Udp::listen(address).with_context(|| format!("can't use UDP on {address}"))?;
        self.accept_with(tls)?;
        self.sockets[LISTENER] = Some(socket);
        Ok(())
    }

    fn accept_with(&mut self, tls: Arc<rustls::ServerConfig>) -> Result<()> {
        let config = ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls)?));
        self.endpoint.set_server_config(Some(Arc::new(config.clone())));
        self.accept = Some(config);
        Ok(())
    }

    /// Has new connections use other credentials.
    pub fn renew(
        &mut self,
        dial: Arc<rustls::ClientConfig>,
        accept: Arc<rustls::ServerConfig>,
    ) -> Result<()> {
        self.dial = ClientConfig::new(Arc::new(QuicClientConfig::try_from(dial)?));
        if self.is_listening() { self.accept_with(accept) } else { Ok(()) }
    }

    /// What the kernel lets wait in a socket. The far end's is taken to be set up alike.
    pub fn room(&self) -> u32 {
        self.sockets.iter().flatten().next().map_or(0, |udp| udp.room)
    }

    pub fn is_listening(&self) -> bool {
        self.accept.is_some()
    }

    pub fn deadline(&self) -> Option<Instant> {
        let sockets = self.sockets.iter().flatten().filter_map(Udp::deadline);
        sockets.chain(self.timers.first().map(|&(at, _)| at)).min()
    }

    /// The place of the socket for `to`. A client's datagrams use it too.
    fn dialling_socket(&mut self, to: SocketAddr) -> std::io::Result<usize> {
        let (socket, any) = match to {
            SocketAddr::V4(_) => (1, Ipv4Addr::UNSPECIFIED.into()),
            SocketAddr::V6(_) => (2, Ipv6Addr::UNSPECIFIED.into()),
        };
        if self.sockets[socket].is_none() {
            let bind = if self.is_listening() { Udp::bind } else { Udp::listen };
            self.sockets[socket] = Some(bind(SocketAddr::new(any, 0))?);
        }
        Ok(socket)
    }

    pub fn dial(
        &mut self,
        now: Instant,
        key: Key,
        to: SocketAddr,
        ticket: Ticket,
    ) -> Result<Connection> {
        let socket = self.dialling_socket(to)?;
        let (control, mut config) = (Control::new(self.epoch), self.dial.clone());
        config.transport_config(settings::transport(control.clone(), Origin::Dialled));
        config.initial_dst_cid_provider(Arc::new(move || ConnectionId::new(&ticket.id)));
        let (handle, inner) = self.endpoint.connect(now, config, to, ANY_PEER)?;
        self.by_handle.insert(handle, key);
        Ok(Connection::new(handle, inner, socket, control, ticket))
    }

    /// Reads the datagrams that have woken nobody.
    pub fn read_quiet(&mut self) -> Vec<Run> {
        let mut runs = Vec::new();
        if let Some(quiet) = self.sockets[LISTENER].as_mut().and_then(|udp| udp.quiet.as_mut()) {
            quiet.read(&mut self.read_buffer, |arrived, meta, packet| {
                let Some(header) = Header::read(packet) else { return };
                Run::add(&mut runs, header, meta.addr, packet, arrived);
            });
        }
        runs
    }

    /// Reads the sockets, and adds the links that got a packet or have a timer due to `stirred`.
    /// The core's own `datagrams` are only collected.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        owners: &mut impl Owners,
        stirred: &mut Vec<Key>,
        datagrams: &mut Vec<Run>,
    ) {
        let (mut buffer, mut sockets) = (take(&mut self.read_buffer), take(&mut self.sockets));
        for (socket, udp) in sockets.iter_mut().enumerate() {
            let Some(udp) = udp else { continue };
            udp.poll(cx, &mut buffer, |arrived, meta, datagram| {
                if let Some(header) = Header::read(datagram) {
                    Run::add(datagrams, header, meta.addr, datagram, arrived);
                    return None;
                }
                let (now, held) = (Instant::now(), fec::held(datagram));
                let at = Arrived { now, arrived, held, socket, meta };
                let key = self.receive(&at, datagram, owners)?;
                stirred.extend((stirred.last() != Some(&key)).then_some(key));
                Some(fec::payload(datagram)?.len() >= FULL_PACKET_BYTES)
            });
            if udp.has_followed(datagrams.iter().any(|run| run.header.lane == Lane::Bulk)) {
                let mut later =
                    Vec::from_iter(datagrams.extract_if(.., |run| run.header.lane == Lane::Bulk));
                udp.read_followed(&mut buffer, |arrived, meta, piece| {
                    let Some(header) = Header::read(piece) else { return };
                    later
                        .iter_mut()
                        .take(MERGED_RUNS)
                        .filter(|run| run.header.precedes(header))
                        .for_each(|run| run.make_way(header, datagrams));
                    Run::add(datagrams, header, meta.addr, piece, arrived);
                });
                later.into_iter().for_each(|run| run.join(datagrams));
            }
        }
        self.sockets = sockets;
        self.read_buffer = buffer;
        let now = Instant::now();
        stirred.extend(self.timers.iter().take_while(|(at, _)| *at <= now).map(|&(_, key)| key));
    }

    fn receive(&mut self, at: &Arrived, datagram: &[u8], owners: &mut impl Owners) -> Option<Key> {
        let from = (at.socket, at.meta.addr);
        let key = match fec::payload(datagram) {
            Some(packet) => self.handle(at, packet, EcnCodepoint::Ect0, owners)?,
            None => *self.by_address.get(&from)?,
        };
        let connection = owners.connection(key)?;
        if connection.heard_from != from.1 && connection.inner.remote_address() == from.1 {
            self.by_address.remove(&(at.socket, connection.heard_from));
            self.by_address.insert(from, key);
            connection.heard_from = from.1;
        }
        for packet in connection.decoder.receive(datagram) {
            self.repaired += 1;
            // The mark tells the sender of the loss, which it must not overlook.
            self.handle(
                &Arrived { held: Duration::ZERO, ..*at },
                &packet,
                EcnCodepoint::Ce,
                owners,
            );
        }
        Some(key)
    }

    fn handle(
        &mut self,
        at: &Arrived,
        packet: &[u8],
        mark: EcnCodepoint,
        owners: &mut impl Owners,
    ) -> Option<Key> {
        let RecvMeta { addr, dst_ip, .. } = *at.meta;
        self.packets.clear();
        match self.endpoint.handle(
            at.now,
            addr,
            dst_ip,
            Some(mark),
            packet.into(),
            &mut self.packets,
        )? {
            DatagramEvent::ConnectionEvent(handle, event) => {
                let key = *self.by_handle.get(&handle)?;
                let connection = owners.connection(key)?;
                connection.on_packet(at.arrived, at.now - at.arrived + at.held);
                connection.inner.handle_event(event);
                Some(key)
            }
            DatagramEvent::NewConnection(incoming) => self.admit(at, incoming, owners),
            // Strangers get no answer, and the TCP link tells of a connection that has ended.
            DatagramEvent::Response(_) => None,
        }
    }

    fn admit(&mut self, at: &Arrived, incoming: Incoming, owners: &mut impl Owners) -> Option<Key> {
        let redeemed = owners.redeem(incoming.orig_dst_cid());
        let Some(((key, ticket, origin), mut config)) = redeemed.zip(self.accept.clone()) else {
            self.endpoint.ignore(incoming);
            return None;
        };
        let control = Control::new(self.epoch);
        config.transport_config(settings::transport(control.clone(), origin));
        let config = Some(Arc::new(config));
        let (handle, inner) =
            self.endpoint.accept(incoming, at.now, &mut self.packets, config).ok()?;
        self.by_handle.insert(handle, key);
        owners.adopt(key, Connection::new(handle, inner, at.socket, control, ticket));
        Some(key)
    }

    /// Sends packets of the core's from the listening port, if there is one.
    pub fn send_datagram(&mut self, Datagram { to, bytes, stride, .. }: &Datagram) {
        let socket = if self.is_listening() { Ok(LISTENER) } else { self.dialling_socket(*to) };
        if let Ok(Some(udp)) = socket.map(|socket| &self.sockets[socket]) {
            udp.send_all((*to, None), bytes, *stride);
        }
    }

    /// Lets a connection to a peer of `site` learn from the others, and they from it.
    pub fn share(&mut self, site: &SmolStr, connection: &Connection) {
        let known = self.sites.entry(site.clone()).or_insert_with(|| Congestion::new(Time(0)));
        connection.control.lock().congestion.share(known);
    }

    /// Sends what the connection has, and frames from `outbox`. Says whether more could go at once.
    pub fn write(
        &mut self,
        key: Key,
        connection: &mut Connection,
        outbox: Option<&mut Outbox>,
    ) -> bool {
        while let Some(event) = connection.inner.poll_endpoint_events() {
            if let Some(answer) = self.endpoint.handle_event(connection.handle, event) {
                connection.inner.handle_event(answer);
            }
        }
        let udp = self.sockets[connection.socket].as_ref().expect("a connection has its socket");
        let mut out = Output { udp, batch: &mut self.batch, packets: &mut self.packets };
        let is_unfinished = connection.write(Instant::now(), outbox, &mut out);
        let deadline = connection.deadline();
        self.set_timer(key, connection, deadline);
        is_unfinished
    }

    /// Forgets a connection.
    pub fn end(&mut self, key: Key, mut connection: Connection) {
        self.set_timer(key, &mut connection, None);
        self.by_handle.remove(&connection.handle);
        let address = (connection.socket, connection.heard_from);
        if self.by_address.get(&address) == Some(&key) {
            self.by_address.remove(&address);
        }
        self.endpoint.handle_event(connection.handle, EndpointEvent::drained());
    }

    fn set_timer(&mut self, key: Key, connection: &mut Connection, timer: Option<Instant>) {
        let old = std::mem::replace(&mut connection.timer, timer);
        if old != timer {
            old.into_iter().for_each(|at| _ = self.timers.remove(&(at, key)));
            self.timers.extend(timer.map(|at| (at, key)));
        }
    }
}

/// When and how a datagram came.
struct Arrived<'a> {
    now: Instant,
    /// When it reached the kernel, and what its header says of the other end's wait.
    arrived: Instant,
    held: Duration,
    socket: usize,
    meta: &'a RecvMeta,
}
