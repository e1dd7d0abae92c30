//! Keys for tests of datagrams.

use alloc::sync::Arc;
use selvedge_datagram::{Bearer, Cipher, Keyring, Nonce, Pass, TAG_BYTES};
use selvedge_types::ClientId;
use selvedge_types::net::{Access, Card};

/// Hides and checks nothing.
pub struct PlainKeyring(Card);

impl PlainKeyring {
    /// The keys of this peer.
    pub fn new(peer: usize) -> PlainKeyring {
        PlainKeyring(Card { key: [peer as u8; 32], eras: [0].into_iter().collect() })
    }
}

impl Keyring for PlainKeyring {
    fn card(&self) -> &Card {
        &self.0
    }

    fn agree(&self, _: &Card, _: &[u8], _: &[u8]) -> Option<Arc<dyn Cipher>> {
        Some(Arc::new(PlainKeyring::new(0)))
    }

    fn access(&self, token: &[u8; 32]) -> Option<Access> {
        (token[0] == 0).then_some(Access::Read)
    }

    fn admit(&self, _: &Pass, _: &[u8], _: &[u8]) -> Option<Arc<dyn Cipher>> {
        Some(Arc::new(PlainKeyring::new(0)))
    }

    fn draw(&self) -> u32 {
        77
    }
}

/// A client with such keys.
pub struct PlainBearer(pub Pass);

impl Bearer for PlainBearer {
    fn client(&self) -> ClientId {
        ClientId(7)
    }

    fn pass(&self) -> &Pass {
        &self.0
    }

    fn agree(&self, _: &Card, _: &[u8], _: &[u8]) -> Option<Arc<dyn Cipher>> {
        Some(Arc::new(PlainKeyring::new(0)))
    }
}

impl Cipher for PlainKeyring {
    fn seal(&self, _: Nonce, _: &[u8], _: &mut [u8]) -> [u8; TAG_BYTES] {
        [0; TAG_BYTES]
    }

    fn open(&self, _: Nonce, _: &[u8], _: &mut [u8]) -> bool {
        true
    }
}
