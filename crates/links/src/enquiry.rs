//! Connections on which peers of any two releases can talk. **This must never change.**
//!
//! They share the links' port. The dialler sends one byte, both show their certificates in TLS 1.3,
//! and each sends its name, after a byte with that name's length. The rest is their users'.

use crate::trust::admission::{self, Barred};
use crate::trust::tls::{self, ANY_PEER};
use anyhow::{Context, Result, ensure};
use rustls::{ClientConfig, ServerConfig};
use selvedge_types::SmolStr;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::{net::TcpStream, time::timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

/// No TLS record begins with this, and no probe link.
pub const ENQUIRY: u8 = b'E';
const HANDSHAKE: Duration = Duration::from_secs(5);

/// An open connection.
pub struct Enquiry {
    /// The peer at its other end, which may have been removed from the fabric.
    pub peer: SmolStr,
    /// Its bytes.
    pub stream: TlsStream<TcpStream>,
}

impl Enquiry {
    /// Refuses a peer whose link would be refused, for anything but its release.
    pub fn admit(&self, view: Option<&selvedge_view::View>) -> Result<()> {
        let was_dialled = matches!(self.stream, TlsStream::Client(_));
        let judged =
            admission::judge(view, false, &self.peer, self.stream.get_ref().1, was_dialled);
        judged.map_err(|(Barred::Removed(cause) | Barred::Expired(cause))| anyhow::anyhow!(cause))
    }
}

/// A connection that has been accepted, and has proved nothing.
pub struct Knock {
    pub(crate) socket: std::net::TcpStream,
    pub(crate) config: Arc<ServerConfig>,
}

impl Knock {
    /// Answers it as the peer `name`, if it is another's of this fabric.
    pub async fn answer(self, name: &str) -> Result<Enquiry> {
        let open = async {
            let mut socket = TcpStream::from_std(self.socket)?;
            socket.read_u8().await?;
            introduce(TlsAcceptor::from(self.config).accept(socket).await?.into(), name).await
        };
        timeout(HANDSHAKE, open).await?
    }
}

/// Makes such connections.
pub struct Enquirer(pub(crate) Arc<ClientConfig>);

impl Enquirer {
    /// Dials `address` as the peer `name`.
    pub async fn dial(self, address: SocketAddr, name: &str) -> Result<Enquiry> {
        let open = async {
            let mut socket = crate::stream::dial(address, true).await?;
            socket.write_u8(ENQUIRY).await?;
            let stream = TlsConnector::from(self.0).connect(ANY_PEER.try_into()?, socket).await?;
            introduce(stream.into(), name).await
        };
        timeout(HANDSHAKE, open).await?.with_context(|| format!("can't ask the peer at {address}"))
    }
}

async fn introduce(mut stream: TlsStream<TcpStream>, own: &str) -> Result<Enquiry> {
    stream.write_all(&[&[own.len().try_into()?], own.as_bytes()].concat()).await?;
    stream.flush().await?;
    let mut name = vec![0; stream.read_u8().await?.into()];
    stream.read_exact(&mut name).await?;
    let peer = SmolStr::from(str::from_utf8(&name)?);
    ensure!(tls::is_peer(stream.get_ref().1, &peer), "the certificate is not that peer's");
    Ok(Enquiry { peer, stream })
}
