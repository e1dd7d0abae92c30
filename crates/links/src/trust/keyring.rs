//! The keys of datagrams: X25519, HKDF-SHA256 and AES-128-GCM-SIV, all from AWS-LC.

use super::Credentials;
use anyhow::{Result, anyhow};
use aws_lc_rs::aead::{AES_128_GCM_SIV, Aad, LessSafeKey, Nonce as AeadNonce};
use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use aws_lc_rs::hkdf::{HKDF_SHA256, Salt};
use selvedge_net::datagram::{Cipher, Keyring, Nonce, TAG_BYTES};
use selvedge_types::net::Card;
use std::iter::successors;
use std::sync::Arc;

/// A key that is drawn for one process, and never leaves its memory.
pub struct ProcessKeyring {
    private: PrivateKey,
    card: Card,
    /// One for each of the card's eras.
    secrets: Vec<[u8; 32]>,
}

impl ProcessKeyring {
    /// Draws the key from the system.
    pub fn draw(credentials: &Credentials) -> Result<ProcessKeyring> {
        let mut drawn = [0; 32];
        getrandom::fill(&mut drawn).map_err(|error| anyhow!("can't draw a key: {error}"))?;
        let failed = || anyhow!("can't make a key for datagrams");
        let private = PrivateKey::from_private_key(&X25519, &drawn).map_err(|_| failed())?;
        let key = private.compute_public_key().map_err(|_| failed())?.as_ref().try_into()?;
        let mut card = Card { key, eras: Default::default() };
        // A rotation replaces the tokens with the authority, and no read or write token gives this.
        let eras = successors(Some(&credentials.tokens), |it| it.retiring.as_deref());
        let secret = |tokens: &super::TokenDigests| {
            blake3::derive_key("selvedge datagram era secret", tokens.admin.as_bytes())
        };
        let secrets: Vec<_> = eras.map(secret).take(card.eras.capacity()).collect();
        card.eras.extend(secrets.iter().map(|secret| {
            let [a, b, c, d, ..] = blake3::derive_key("selvedge datagram era name", secret);
            u32::from_le_bytes([a, b, c, d])
        }));
        Ok(ProcessKeyring { private, card, secrets })
    }
}

impl Keyring for ProcessKeyring {
    fn card(&self) -> &Card {
        &self.card
    }

    fn agree(&self, theirs: &Card, sealing: &[u8], opening: &[u8]) -> Option<Arc<dyn Cipher>> {
        let own = self.card.eras.iter().zip(&self.secrets);
        let (_, secret) = own.filter(|(era, _)| theirs.eras.contains(era)).min()?;
        let public = UnparsedPublicKey::new(&X25519, theirs.key);
        // This fails for a point of small order.
        let extract = |shared: &[u8]| Ok(Salt::new(HKDF_SHA256, secret).extract(shared));
        let root = agree(&self.private, public, (), extract).ok()?;
        let key =
            |label| Some(LessSafeKey::new(root.expand(&[label], &AES_128_GCM_SIV).ok()?.into()));
        Some(Arc::new(Keys { sealing: key(sealing)?, opening: key(opening)? }))
    }
}

struct Keys {
    sealing: LessSafeKey,
    opening: LessSafeKey,
}

impl Cipher for Keys {
    fn seal(&self, nonce: Nonce, header: &[u8], text: &mut [u8]) -> [u8; TAG_BYTES] {
        let nonce = AeadNonce::assume_unique_for_key(nonce);
        let tag = self.sealing.seal_in_place_separate_tag(nonce, Aad::from(header), text);
        tag.expect("a datagram is short")
            .as_ref()
            .try_into()
            .expect("the size of this cipher's tags")
    }

    fn open(&self, nonce: Nonce, header: &[u8], sealed: &mut [u8]) -> bool {
        let nonce = AeadNonce::assume_unique_for_key(nonce);
        self.opening.open_in_place(nonce, Aad::from(header), sealed).is_ok()
    }
}
