//! What the core needs of a cryptographic library. No secret passes this interface.

use super::Pass;
use alloc::{sync::Arc, vec::Vec};
use selvedge_types::net::{Access, Card, WIRE_VERSION};
use selvedge_types::{ClientId, FabricId, Incarnation, PeerId, ViewVersion};

/// The size of a tag.
pub const TAG_BYTES: usize = 16;

/// Used once with each key.
pub type Nonce = [u8; 12];

/// One process's secret key, and the secrets that came with its credentials.
pub trait Keyring: Send + Sync {
    /// What the view is to list for this process.
    fn card(&self) -> &Card;

    /// The keys shared with the holder of `theirs`, bound to these labels. There are none if the two
    /// have no credentials in common, or the card is unsound.
    fn agree(&self, theirs: &Card, sealing: &[u8], opening: &[u8]) -> Option<Arc<dyn Cipher>>;

    /// What the token with this public key allows, for as long as it is one of the fabric's.
    fn access(&self, token: &[u8; 32]) -> Option<Access>;

    /// The keys shared with the bearer of `pass`, if its token has signed it. One that is not
    /// the fabric's own is taken for a named token, which the caller must know.
    fn admit(&self, pass: &Pass, sealing: &[u8], opening: &[u8]) -> Option<Arc<dyn Cipher>>;

    /// A number that nobody can foretell.
    fn draw(&self) -> u32;
}

/// One native client's secret key, and its token.
pub trait Bearer: Send + Sync {
    /// What its links call it.
    fn client(&self) -> ClientId;

    /// What it shows members.
    fn pass(&self) -> &Pass;

    /// The keys shared with the holder of `theirs`, who has them only if it knows the token.
    fn agree(&self, theirs: &Card, sealing: &[u8], opening: &[u8]) -> Option<Arc<dyn Cipher>>;
}

/// A key for each direction between two processes.
pub trait Cipher: Send + Sync {
    /// Encrypts `text` in place, and returns the tag for it and `header`.
    fn seal(&self, nonce: Nonce, header: &[u8], text: &mut [u8]) -> [u8; TAG_BYTES];

    /// Decrypts in place a text that its tag follows. Says whether it and `header` are authentic.
    #[must_use]
    fn open(&self, nonce: Nonce, header: &[u8], sealed: &mut [u8]) -> bool;
}

/// One admission of one process, as a view lists it.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct Party<'a> {
    pub peer: PeerId,
    pub incarnation: Incarnation,
    pub admitted: ViewVersion,
    pub card: &'a Card,
}

/// Names the key for what `from` sends `to`. Every field has a fixed size.
pub(super) fn label(fabric: FabricId, from: Party, to: Party) -> Vec<u8> {
    let mut label = Vec::from(*b"selvedge datagram between members");
    label.push(WIRE_VERSION);
    label.extend(fabric.0.to_le_bytes());
    name(&mut label, from);
    name(&mut label, to);
    label
}

pub(super) fn name(label: &mut Vec<u8>, Party { peer, incarnation, admitted, card }: Party) {
    label.extend(peer.0.to_le_bytes());
    label.extend(incarnation.0.to_le_bytes());
    label.extend(admitted.0.to_le_bytes());
    label.extend(card.key);
}
