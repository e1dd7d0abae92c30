//! Finding out which peer listens at an address, whatever links there are.

use crate::trust::tls::{self, ANY_PEER};
use crate::{Credentials, stream};
use rustls::{ClientConfig, ClientConnection, Connection};
use selvedge_types::{AddressCheck, SmolStr};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::{net::TcpStream, time::timeout};

/// The one of the check's names whose certificate is shown at its address. No hello is sent, so the
/// connection never becomes a link.
pub async fn identify(config: Arc<ClientConfig>, check: AddressCheck) -> Option<SmolStr> {
    timeout(check.timeout, connect(config, check)).await.ok()?
}

/// The same, with a timeout that is for connecting alone. A busy peer is slow to shake hands, and
/// gets nearly all the time for which it awaits the report.
pub async fn dial_back(config: Arc<ClientConfig>, check: AddressCheck) -> Option<SmolStr> {
    timeout(selvedge_net::REPORT_WITHIN * 5 / 6, connect(config, check)).await.ok()?
}

/// Whether a process of the peer with these credentials answers at `address` within `timeout`.
pub async fn runs_at(
    credentials: &Credentials,
    address: SocketAddr,
    timeout: Duration,
) -> anyhow::Result<bool> {
    let check = AddressCheck { address, names: vec![credentials.name.clone()], timeout };
    Ok(identify(tls::peer(credentials)?.0, check).await.is_some())
}

async fn connect(config: Arc<ClientConfig>, check: AddressCheck) -> Option<SmolStr> {
    let socket = timeout(check.timeout, stream::dial(check.address, true)).await.ok()?.ok()?;
    let tls = shake_hands(config, socket).await.ok()?;
    check.names.into_iter().find(|name| tls::is_peer(&tls, name))
}

async fn shake_hands(config: Arc<ClientConfig>, mut socket: TcpStream) -> io::Result<Connection> {
    let name = ANY_PEER.try_into().map_err(io::Error::other)?;
    let mut tls = ClientConnection::new(config, name).map_err(io::Error::other)?;
    let mut buffer = vec![0; 4096];
    while tls.is_handshaking() {
        let mut unsent = Vec::new();
        while tls.wants_write() {
            tls.write_tls(&mut unsent)?;
        }
        socket.write_all(&unsent).await?;
        let read = socket.read(&mut buffer).await?;
        let mut unread = &buffer[..read];
        loop {
            if tls.read_tls(&mut unread)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            tls.process_new_packets().map_err(io::Error::other)?;
            if unread.is_empty() {
                break;
            }
        }
    }
    Ok(tls.into())
}
