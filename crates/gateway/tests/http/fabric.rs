//! Three real peers in the test's process, and HTTP to them.

use http_body_util::{BodyExt, Full};
use hyper::header::HeaderMap;
use hyper::{Request, client::conn::http1};
use hyper_util::rt::TokioIo;
use selvedge_gateway::{Budgets, Gateway, Server};
use selvedge_live::{Authority, Limits, Running, Settings, found_folder, listen, start};
use selvedge_role::Registry;
use selvedge_types::net::{Access, SocketAddr};
use selvedge_types::{Bytes, Duration, Hash};
use selvedge_view::{Applicant, Founding, Grace, View};
use serde_json::Value;
use std::sync::Arc;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpSocket, TcpStream};

pub struct Fabric {
    pub authority: Authority,
    pub settings: Vec<Settings>,
    pub peers: Vec<Running>,
    pub http: SocketAddr,
    pub dir: tempfile::TempDir,
    pub servers: Vec<Server>,
    /// Bound but not listening, so that no other test is given the peers' ports.
    _ports: Vec<TcpSocket>,
}

pub fn any_port() -> SocketAddr {
    ([127, 0, 0, 1], 0).into()
}

impl Fabric {
    pub async fn start() -> Fabric {
        Fabric::start_with(Registry::stock()).await
    }

    pub async fn start_with(own: Registry) -> Fabric {
        let (authority, dir) = (Authority::generate().unwrap(), tempfile::tempdir().unwrap());
        let registry = own
            .with_role::<selvedge_access::Directory>()
            .with_role::<selvedge_dataset::Catalog>()
            .with_role::<selvedge_rollout::Rollout>();
        let (mut ports, mut members) = (Vec::new(), Vec::new());
        for name in ["a", "b", "c"] {
            let port = TcpSocket::new_v4().unwrap();
            port.set_reuseaddr(true).unwrap();
            port.bind(any_port()).unwrap();
            let (address, kinds) = (port.local_addr().unwrap(), registry.kinds());
            members.push(Applicant {
                name: name.into(),
                site: name.into(),
                address,
                weight: 1,
                kinds,
            });
            ports.push(port);
        }
        let settings = Vec::from_iter(members.iter().map(|member| Settings {
            credentials: authority.issue(&member.name).unwrap(),
            dir: dir.path().join(member.name.as_str()),
            site: member.site.clone(),
            listen: member.address,
            foothold: selvedge_live::Foothold::LOOPBACK,
            advertise: member.address,
            seeds: members.iter().map(|member| member.address).collect(),
            weight: 1,
            cache_bytes: None,
            size: None,
            memory_bytes: 1 << 30,
            method_limit: None,
            registry: registry.clone(),
            limits: Limits::default(),
            record: None,
            site_repair_bytes_per_s: None,
            max_upload: None,
            fault_switch: None,
            spinning_disk: false,
        }));
        let (declared, grace) = (vec![("list".into(), 4)], Grace::default());
        let founding = Founding { fabric: authority.fabric(), slots: 64, members, declared, grace };
        let view = View::found(founding).unwrap();
        let peers = Vec::from_iter(settings.iter().map(|peer| {
            found_folder(&peer.dir, &view, Default::default(), &peer.credentials.name).unwrap();
            start(peer.clone()).unwrap()
        }));
        let (http, servers) = (any_port(), Vec::new());
        let mut fabric = Fabric { authority, settings, peers, http, dir, servers, _ports: ports };
        fabric.http = fabric.serve(None);
        fabric.until("GET /readyz", |answer| answer.status == 200).await;
        fabric.until("GET /v1/status", |answer| answer.json()["peers_up"] == 3).await;
        fabric
    }

    /// Opens another gateway on the first peer.
    pub fn serve(&mut self, tls: Option<Arc<rustls::ServerConfig>>) -> SocketAddr {
        self.open(self.gateway(), tls)
    }

    pub fn serve_within(
        &mut self,
        budgets: Budgets,
        tls: Option<Arc<rustls::ServerConfig>>,
    ) -> SocketAddr {
        self.open(self.gateway().with_budgets(budgets), tls)
    }

    pub fn gateway(&self) -> Gateway {
        self.gateway_with(Registry::stock())
    }

    pub fn gateway_with(&self, registry: Registry) -> Gateway {
        let tokens = self.settings[0].credentials.tokens.clone();
        Gateway::new(self.peers[0].handle.clone(), tokens, registry)
    }

    pub fn open(&mut self, gateway: Gateway, tls: Option<Arc<rustls::ServerConfig>>) -> SocketAddr {
        let listener = listen(any_port()).unwrap();
        let address = listener.local_addr().unwrap();
        self.servers.push(Server::start(gateway, listener, tls));
        address
    }

    pub fn bearer(&self, access: Access) -> String {
        format!("authorization: Bearer {}", self.authority.token(access))
    }

    /// Sends exactly these headers.
    pub async fn send(&self, line: &str, headers: &[&str], body: impl Into<Bytes>) -> Answer {
        exchange(TcpStream::connect(self.http).await.unwrap(), line, headers, body.into()).await
    }

    /// The header with a fresh stamp.
    pub async fn stamp(&self) -> String {
        self.send("GET /v1/stamp", &[&self.bearer(Access::Read)], "").await.stamp()
    }

    /// Sends the admin's token, and a stamp if it is asked for one.
    pub async fn ask(&self, line: &str, body: impl Into<Bytes>) -> Answer {
        let (admin, body) = (self.bearer(Access::Admin), body.into());
        match self.send(line, &[&admin], body.clone()).await {
            asked if asked.status == 428 => self.send(line, &[&admin, &asked.stamp()], body).await,
            answer => answer,
        }
    }

    pub async fn put(&self, bytes: impl Into<Bytes>) -> Hash {
        self.ask("POST /v1/chunks", bytes).await.json()["hash"].as_str().unwrap().parse().unwrap()
    }

    /// Opens a server for S3 that takes keys.
    pub fn serve_s3(&mut self) -> SocketAddr {
        let (server, listener) =
            (Server::new(self.gateway().with_s3_keys(true), None), listen(any_port()).unwrap());
        let address = listener.local_addr().unwrap();
        server.serve_s3(listener);
        self.servers.push(server);
        address
    }

    /// Publishes files at `target`, which is a name and a query. A text that begins with `->` is a link's.
    pub async fn publish(&self, target: &str, files: &[(&str, &[u8])]) {
        let mut archive = tar::Builder::new(Vec::new());
        for (path, bytes) in files {
            let mut header = tar::Header::new_gnu();
            header.set_mode(0o644);
            header.set_mtime(1);
            header.set_size(0);
            if let Some(to) = bytes.strip_prefix(b"->") {
                header.set_entry_type(tar::EntryType::Symlink);
                archive.append_link(&mut header, path, str::from_utf8(to).unwrap()).unwrap();
            } else {
                header.set_size(bytes.len() as u64);
                archive.append_data(&mut header, path, *bytes).unwrap();
            }
        }
        let line = format!("POST /v1/datasets/{target}");
        let answer = self.ask(&line, archive.into_inner().unwrap()).await;
        assert_eq!(answer.status, 201, "{answer:?}");
    }

    pub async fn until(&self, line: &str, done: impl Fn(&Answer) -> bool) {
        for _ in 0..3000 {
            if done(&self.ask(line, "").await) {
                return;
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        panic!("{line} never gave the awaited answer");
    }
}

#[derive(Debug)]
pub struct Answer {
    pub status: u16,
    pub headers: HeaderMap,
    pub body: Bytes,
}

impl Answer {
    pub fn json(&self) -> Value {
        serde_json::from_slice(&self.body).unwrap()
    }

    /// The header with the stamp that it has.
    pub fn stamp(&self) -> String {
        format!("selvedge-stamp: {}", self.json()["stamp"].as_str().unwrap())
    }

    #[track_caller]
    pub fn assert_error(&self, status: u16, cause: &str) {
        assert_eq!(self.status, status, "{self:?}");
        assert!(self.json()["cause"].as_str().unwrap().contains(cause), "{self:?}");
    }
}

pub async fn exchange(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    line: &str,
    headers: &[&str],
    body: Bytes,
) -> Answer {
    let (method, path) = line.split_once(' ').unwrap();
    let mut request = Request::builder().method(method).uri(path);
    for (name, value) in headers.iter().filter_map(|header| header.split_once(": ")) {
        request = request.header(name, value);
    }
    let (mut sender, connection) = http1::handshake(TokioIo::new(stream)).await.unwrap();
    tokio::spawn(connection);
    let response = sender.send_request(request.body(Full::new(body)).unwrap()).await.unwrap();
    let (head, body) = response.into_parts();
    let body = body.collect().await.unwrap().to_bytes();
    Answer { status: head.status.as_u16(), headers: head.headers, body }
}
