//! Connections: accepting them, HTTPS, and closing them in order.

use crate::capped::Capped;
use crate::connections::{Connection, Connections, Heeded, Place, Watched};
use crate::{Gateway, certificate, routes, threads};
use anyhow::Result;
use hyper::header::{CONNECTION, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{HeaderMap, Request};
use hyper_util::rt::{TokioIo, TokioTimer};
use rustls::ServerConfig;
use socket2::{SockRef, TcpKeepalive};
use std::convert::Infallible;
use std::net::IpAddr;
use std::path::Path;
use std::pin::pin;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

/// The kernel queues no more for a client, so that a slow one is seen to make progress.
const UNSENT_BYTES: u32 = 256 << 10;
/// How long a connection may wait for its next request's head.
const IDLE: Duration = Duration::from_secs(120);
/// The largest head, which anyone may make each connection hold.
const HEAD_BYTES: usize = 32 << 10;
const HANDSHAKE: Duration = Duration::from_secs(10);
/// The rest of a refused body is discarded for so long, so that its sender can read the refusal.
const LINGER: Duration = Duration::from_secs(30);
/// Or until none has come for this long.
const LINGER_PAUSE: Duration = Duration::from_secs(2);
/// How long a client that has many connections may wait for one more.
const QUEUED: Duration = Duration::from_secs(4);
/// How often a server that is closing looks for clients that have stalled.
const SWEEP: Duration = Duration::from_secs(1);
/// How long an idle connection is kept for a last request, where a successor follows.
const ON_ITS_WAY: Duration = Duration::from_millis(500);

/// A gateway that serves until it is closed or dropped.
pub struct Server {
    /// Says how long an idle connection may still bring a request.
    closing: watch::Sender<Duration>,
    connections: Arc<Connections>,
    tls: watch::Sender<Option<Arc<ServerConfig>>>,
    gateway: Arc<Gateway>,
    _tasks: JoinSet<()>,
}

impl Server {
    /// Serves on tasks of the current tokio runtime.
    pub fn start(
        gateway: Gateway,
        listener: TcpListener,
        tls: Option<Arc<ServerConfig>>,
    ) -> Server {
        let server = Server::new(gateway, tls);
        server.serve_http(listener);
        server
    }

    /// The same, with no listener yet.
    pub fn new(gateway: Gateway, tls: Option<Arc<ServerConfig>>) -> Server {
        let closing = watch::Sender::new(Duration::ZERO);
        let tls = watch::Sender::new(tls);
        let (connections, gateway) = (gateway.connections.clone(), Arc::new(gateway));
        let mut tasks = JoinSet::new();
        tasks.spawn(crate::parting::follow(gateway.clone()));
        tasks.spawn(gateway.catalogs.clone().follow());
        Server { closing, connections, tls, gateway, _tasks: tasks }
    }

    /// Serves the connections that come to `listener`.
    pub fn serve_http(&self, listener: TcpListener) {
        self.listen(listener, false);
    }

    /// Also serves datasets through S3, with the same certificate and budgets.
    pub fn serve_s3(&self, listener: TcpListener) {
        self.listen(listener, true);
    }

    fn listen(&self, listener: TcpListener, is_s3: bool) {
        let (gateway, tls) = (self.gateway.clone(), self.tls.subscribe());
        let mut watcher = self.closing.subscribe();
        let acceptor = Acceptor { gateway, tls, closing: watcher.clone(), is_s3 };
        tokio::spawn(async move {
            tokio::select! {
                () = acceptor.accept(listener) => {}
                _ = watcher.changed() => {}
            }
        });
    }

    /// Counts the requests that have been under way for over `span`, with their replies.
    pub fn long_requests(&self, span: Duration) -> Arc<dyn Fn() -> usize + Send + Sync> {
        let connections = self.connections.clone();
        Arc::new(move || connections.busy_for(span))
    }

    /// Serves new connections with this certificate, unless it is bad or not valid now. Open ones go on.
    pub fn renew(&self, certificate: &Path, key: &Path) -> Result<()> {
        let (tls, dates) = certificate::read(certificate, key)?;
        dates?;
        self.tls.send_replace(Some(tls));
        Ok(())
    }

    /// Takes no more requests, and waits for those under way, unless their clients stall.
    pub async fn close(&self) {
        self.close_after(Duration::ZERO).await;
    }

    /// The same, where another process will take its listeners. A request that is on its way is still
    /// answered, and the answer tells its client to connect again.
    pub async fn make_way(&self) {
        self.close_after(ON_ITS_WAY).await;
    }

    async fn close_after(&self, grace: Duration) {
        self.gateway.is_closing.store(true, Relaxed);
        self.closing.send_replace(grace);
        while timeout(SWEEP, self.closing.closed()).await.is_err() {
            self.connections.close_stalled(false);
        }
    }
}

#[derive(Clone)]
struct Acceptor {
    gateway: Arc<Gateway>,
    tls: watch::Receiver<Option<Arc<ServerConfig>>>,
    closing: watch::Receiver<Duration>,
    is_s3: bool,
}

impl Acceptor {
    async fn accept(self, listener: TcpListener) {
        loop {
            match listener.accept().await {
                Ok((socket, from)) => {
                    let Some(place) = self.admit(&listener, &socket, from.ip()).await else {
                        continue;
                    };
                    let (acceptor, on) = (self.clone(), place.connection.clone());
                    let served = async move {
                        tokio::select! {
                            biased;
                            () = acceptor.open(socket, from.ip(), &place.connection) => {}
                            () = place.connection.displaced() => {}
                        }
                        drop(place);
                    };
                    tokio::spawn(threads::run(self.gateway.clone(), on, Box::pin(served)));
                    // A displaced connection keeps its file handle until its task has run.
                    if self.gateway.connections.is_full() {
                        tokio::task::yield_now().await;
                    }
                }
                Err(error) => {
                    tracing::warn!(%error, "can't accept an HTTP connection");
                    tokio::time::sleep(Duration::from_millis(200)).await;
                }
            }
        }
    }

    /// Waits for room. All later connections wait behind this one, so it is given up before long if
    /// its client has many already.
    async fn admit(
        &self,
        listener: &TcpListener,
        socket: &TcpStream,
        from: IpAddr,
    ) -> Option<Place> {
        let (connections, client) =
            (&self.gateway.connections, self.gateway.patron(from, &HeaderMap::new()));
        let is_proxy = self.gateway.proxies.contains(&from.to_canonical());
        loop {
            if let Some(place) = connections.admit(client, is_proxy) {
                return Some(place);
            }
            if !is_proxy
                && connections.is_hogged_by(client)
                && (selvedge_live::unanswered_for(socket).ok()? >= QUEUED
                    || selvedge_live::is_half_full(listener).ok()?)
            {
                tokio::task::yield_now().await;
                return None;
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    async fn open(self, socket: TcpStream, from: IpAddr, connection: &Arc<Connection>) {
        let _ = socket.set_nodelay(true);
        // Nothing else shows that a client has vanished while its request runs.
        let _ = SockRef::from(&socket)
            .set_tcp_keepalive(&TcpKeepalive::new().with_time(IDLE).with_interval(HANDSHAKE));
        let _ = SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES);
        let Ok(socket) = Watched::new(socket, connection) else { return };
        let socket = Capped::new(socket, self.gateway.cap.clone(), connection);
        let tls = self.tls.borrow().clone();
        match tls.map(TlsAcceptor::from) {
            None => self.serve(Heeded::new(socket, connection), from, connection).await,
            Some(tls) => {
                if let Ok(Ok(stream)) = timeout(HANDSHAKE, tls.accept(socket)).await {
                    Box::pin(self.serve(Heeded::new(stream, connection), from, connection)).await;
                }
            }
        }
    }

    async fn serve(
        mut self,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
        from: IpAddr,
        on: &Arc<Connection>,
    ) {
        let (gateway, is_s3) = (&*self.gateway, self.is_s3);
        let service = service_fn(|request: Request<_>| {
            let began = std::time::Instant::now();
            on.note_head(began);
            let patron = gateway.patron(from, request.headers());
            gateway.connections.assign(on, patron);
            let program = crate::patron::program(patron, request.headers());
            gateway.turnstile.pass(program, move || async move {
                let timing = crate::timing::Timing::of(&request, on, began);
                let (mut reply, replying) = match is_s3 {
                    true => Box::pin(on.answering(routes::s3::answer(gateway, on, request))).await,
                    false => on.answering(routes::answer(gateway, on, request)).await,
                };
                if timing.is_slow() {
                    Box::pin(timing.tell(gateway, on, &mut reply, is_s3)).await;
                }
                crate::caching::settle(&mut reply);
                if on.has_unread_body()
                    || gateway.is_closing.load(Relaxed)
                    || gateway.connections.is_hogged_by(patron)
                {
                    reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                }
                Ok::<_, Infallible>(crate::reply::outgoing(reply, replying))
            })
        });
        {
            let mut connection = pin!(
                http1::Builder::new()
                    .timer(TokioTimer::new())
                    .half_close(true)
                    .header_read_timeout(IDLE)
                    .max_header_size(HEAD_BYTES)
                    .serve_connection(TokioIo::new(&mut stream), service)
            );
            tokio::select! {
                biased;
                _ = &mut connection => {}
                _ = self.closing.changed() => {
                    let grace = *self.closing.borrow();
                    if !grace.is_zero() && timeout(grace, &mut connection).await.is_ok() {
                        return;
                    }
                    connection.as_mut().graceful_shutdown();
                    return drop(connection.await);
                }
            }
        }
        drop(self);
        let linger = async {
            let _ = timeout(LINGER_PAUSE, stream.shutdown()).await;
            let mut rest = vec![0; 16 << 10];
            while let Ok(Ok(1..)) = timeout(LINGER_PAUSE, stream.read(&mut rest)).await {}
        };
        let _ = timeout(LINGER, linger).await;
    }
}
