//! The same four requests through the native client and through HTTP.

use super::case::Via;
use crate::fabric::Folder;
use anyhow::{Context, Result, anyhow, ensure};
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::header::{AUTHORIZATION, HOST, HeaderValue};
use hyper::{Method, Request};
use hyper_util::rt::TokioIo;
use selvedge_client::{Client, Options};
use selvedge_scenario::role_id;
use selvedge_types::net::Access;
use selvedge_types::operation::Invocation;
use selvedge_types::{Bytes, Hash, SmolStr};
use serde::Deserialize;
use tokio::net::TcpStream;

/// A native client that has its first view. It keeps no chunks, or the peers would serve no reads.
pub async fn client(folder: &Folder) -> Result<Client> {
    let seeds = folder.seeds(folder.fabric.peers);
    let options = Options::new(folder.authority.client(Access::Write), seeds);
    Client::connect(Options { cache_bytes: 0, ..options }).await
}

/// One caller's way in.
pub enum Frontend {
    Native(Client),
    Http(Connection),
}

impl Frontend {
    /// Native callers share `client`. Each HTTP caller has a connection of its own, to `peer`.
    pub async fn open(via: Via, client: &Client, folder: &Folder, peer: usize) -> Result<Frontend> {
        Ok(match via {
            Via::Native => Frontend::Native(client.clone()),
            Via::Http => Frontend::Http(Connection::open(folder, peer).await?),
        })
    }

    pub async fn get(&mut self, hash: Hash) -> Result<Pieces> {
        match self {
            Frontend::Native(client) => {
                Ok(vec![client.get(hash).await?.context("a stored chunk was called absent")?])
            }
            Frontend::Http(http) => {
                http.send(Method::GET, format!("/v1/chunks/{hash}"), Bytes::new()).await
            }
        }
    }

    pub async fn put(&mut self, body: Bytes) -> Result<Hash> {
        #[derive(Deserialize)]
        struct Stored<'a> {
            hash: &'a str,
        }
        match self {
            Frontend::Native(client) => Ok(client.put(body).await?),
            Frontend::Http(http) => {
                let reply = http.send(Method::POST, "/v1/chunks".into(), body).await?.concat();
                serde_json::from_slice::<Stored>(&reply)?.hash.parse().map_err(|e| anyhow!("{e}"))
            }
        }
    }

    /// Runs `read` or `append` on a list, and gives the JSON of its result.
    pub async fn list(&mut self, role: u32, method: &'static str, args: Bytes) -> Result<Bytes> {
        match self {
            Frontend::Native(client) => {
                let (role, name) = (role_id(role), SmolStr::new_static(method));
                let invocation = Invocation { role, method: name, args };
                let reply = match method {
                    "read" => client.query(invocation).await?,
                    _ => client.call(invocation, None).await?,
                };
                reply.result.map_err(|error| anyhow!("{error}"))
            }
            Frontend::Http(http) => {
                let path = format!("/v1/roles/list/{role}/{method}");
                Ok(http.send(Method::POST, path, args).await?.concat().into())
            }
        }
    }
}

/// A body as it arrived, since joining a large one would cost the load more than the peers.
pub type Pieces = Vec<Bytes>;

/// Whether `pieces` make up exactly `expected`.
pub fn matches(pieces: &[Bytes], expected: &[u8]) -> bool {
    let rest = pieces.iter().try_fold(expected, |rest, piece| rest.strip_prefix(&piece[..]));
    rest.is_some_and(<[u8]>::is_empty)
}

/// A kept-alive HTTP/1.1 connection to one peer's gateway.
pub struct Connection {
    sender: SendRequest<Full<Bytes>>,
    authorization: HeaderValue,
}

impl Connection {
    async fn open(folder: &Folder, peer: usize) -> Result<Connection> {
        let socket = TcpStream::connect(folder.ports.http(peer % folder.fabric.peers)).await?;
        socket.set_nodelay(true)?;
        let (sender, connection) = handshake(TokioIo::new(socket)).await?;
        tokio::spawn(connection);
        let authorization = format!("Bearer {}", folder.authority.token(Access::Write)).parse()?;
        Ok(Connection { sender, authorization })
    }

    async fn send(&mut self, method: Method, path: String, body: Bytes) -> Result<Pieces> {
        let request = Request::builder()
            .method(method)
            .uri(path)
            .header(HOST, HeaderValue::from_static("localhost"))
            .header(AUTHORIZATION, self.authorization.clone())
            .body(Full::new(body))?;
        self.sender.ready().await?;
        let (head, mut body) = self.sender.send_request(request).await?.into_parts();
        let mut pieces = Pieces::new();
        while let Some(frame) = body.frame().await {
            pieces.extend(frame?.into_data());
        }
        let status = head.status;
        ensure!(status.is_success(), "{status}: {}", String::from_utf8_lossy(&pieces.concat()));
        Ok(pieces)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_match_only_the_whole_body() {
        let pieces = [Bytes::from("ab"), Bytes::from("cd")];
        assert!(matches(&pieces, b"abcd"));
        assert!([&b"abc"[..], b"abcde", b"abxd"].iter().all(|other| !matches(&pieces, other)));
    }
}
