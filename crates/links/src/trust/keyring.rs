//! The keys of datagrams: X25519, Ed25519, HKDF-SHA256 and AES-128-GCM-SIV, all from AWS-LC.

use super::{ClientCredentials, Credentials, named, proof};
use anyhow::{Result, anyhow};
use aws_lc_rs::aead::{AES_128_GCM_SIV, Aad, LessSafeKey, Nonce as AeadNonce};
use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use aws_lc_rs::hkdf::{HKDF_SHA256, Salt};
use aws_lc_rs::signature::{self, ED25519, KeyPair};
use selvedge_net::datagram::{Bearer, Cipher, Keyring, Nonce, Pass, TAG_BYTES};
use selvedge_types::ClientId;
use selvedge_types::net::{Access, Card};
use std::iter::successors;
use std::sync::{Arc, PoisonError, RwLock};

/// A key that is drawn for one process, and never leaves its memory.
pub struct ProcessKeyring {
    private: PrivateKey,
    card: Card,
    /// One for each of the card's eras.
    secrets: Vec<[u8; 32]>,
    tokens: RwLock<Vec<Token>>,
}

/// What a peer knows of a token. None of it can sign a pass.
#[derive(Clone, Copy)]
struct Token {
    digest: blake3::Hash,
    key_digest: blake3::Hash,
    access: Access,
}

/// A secret key from the system, and its public half.
fn draw_key() -> Result<(PrivateKey, [u8; 32])> {
    let mut drawn = [0; 32];
    getrandom::fill(&mut drawn).map_err(|error| anyhow!("can't draw a key: {error}"))?;
    let failed = || anyhow!("can't make a key for datagrams");
    let private = PrivateKey::from_private_key(&X25519, &drawn).map_err(|_| failed())?;
    let public = private.compute_public_key().map_err(|_| failed())?.as_ref().try_into()?;
    Ok((private, public))
}

/// The keys that need both one of the two secret keys and `secret`.
fn derive(
    private: &PrivateKey,
    theirs: [u8; 32],
    secret: &[u8; 32],
    [sealing, opening]: [&[u8]; 2],
) -> Option<Arc<dyn Cipher>> {
    let extract = |shared: &[u8]| Ok(Salt::new(HKDF_SHA256, secret).extract(shared));
    // This fails for a point of small order.
    let root = agree(private, UnparsedPublicKey::new(&X25519, theirs), (), extract).ok()?;
    let key = |label| Some(LessSafeKey::new(root.expand(&[label], &AES_128_GCM_SIV).ok()?.into()));
    Some(Arc::new(Keys { sealing: key(sealing)?, opening: key(opening)? }))
}

/// Known to a token's holders, and to the peers that accept it.
fn secret_of(token_digest: blake3::Hash) -> [u8; 32] {
    blake3::derive_key("selvedge datagram token secret", token_digest.as_bytes())
}

/// What a pass signs. It is longer than what a link's proof signs, so neither passes for the other.
fn statement(key: &[u8; 32]) -> Vec<u8> {
    [&b"selvedge pass for the key "[..], key].concat()
}

/// A rotation replaces the tokens with the authority, and no read or write token gives this.
pub(super) fn era_secret(tokens: &super::TokenDigests) -> [u8; 32] {
    blake3::derive_key("selvedge datagram era secret", tokens.admin.as_bytes())
}

pub(super) fn era_name(secret: &[u8; 32]) -> u32 {
    let [a, b, c, d, ..] = blake3::derive_key("selvedge datagram era name", secret);
    u32::from_le_bytes([a, b, c, d])
}

impl ProcessKeyring {
    /// Draws the key from the system.
    pub fn draw(credentials: &Credentials) -> Result<ProcessKeyring> {
        let (private, key) = draw_key()?;
        let mut card = Card { key, eras: Default::default() };
        let eras = successors(Some(&credentials.tokens), |it| it.retiring.as_deref());
        let secrets: Vec<_> = eras.map(era_secret).take(card.eras.capacity()).collect();
        card.eras.extend(secrets.iter().map(era_name));
        let keyring = ProcessKeyring { private, card, secrets, tokens: RwLock::default() };
        keyring.renew(credentials);
        Ok(keyring)
    }

    /// Takes only the passes of these credentials' tokens from now on.
    pub fn renew(&self, credentials: &Credentials) {
        let keys = credentials.token_keys.iter().flat_map(|keys| keys.all());
        let token = |((digest, access), (key_digest, _))| Token { digest, key_digest, access };
        *self.tokens.write().unwrap_or_else(PoisonError::into_inner) =
            credentials.tokens.all().zip(keys).map(token).collect();
    }

    fn token(&self, key: &[u8; 32]) -> Option<Token> {
        let digest = blake3::hash(key);
        self.tokens.read().ok()?.iter().copied().find(|token| token.key_digest == digest)
    }
}

impl Keyring for ProcessKeyring {
    fn card(&self) -> &Card {
        &self.card
    }

    fn agree(&self, theirs: &Card, sealing: &[u8], opening: &[u8]) -> Option<Arc<dyn Cipher>> {
        let own = self.card.eras.iter().zip(&self.secrets);
        let (_, secret) = own.filter(|(era, _)| theirs.eras.contains(era)).min()?;
        derive(&self.private, theirs.key, secret, [sealing, opening])
    }

    fn access(&self, token: &[u8; 32]) -> Option<Access> {
        Some(self.token(token)?.access)
    }

    fn admit(&self, pass: &Pass, sealing: &[u8], opening: &[u8]) -> Option<Arc<dyn Cipher>> {
        let digest =
            self.token(&pass.token).map_or_else(|| blake3::hash(&pass.token), |it| it.digest);
        let signer = signature::UnparsedPublicKey::new(&ED25519, pass.token);
        signer.verify(&statement(&pass.key), &pass.signature).ok()?;
        derive(&self.private, pass.key, &secret_of(digest), [sealing, opening])
    }

    fn draw(&self) -> u32 {
        crate::random() as u32
    }
}

/// A key that is drawn for one client, with the pass that its token gives it.
pub struct ClientKeyring {
    private: PrivateKey,
    client: ClientId,
    pass: Pass,
    secret: [u8; 32],
}

impl ClientKeyring {
    /// Draws the key from the system, for the client that its links call `client`.
    pub fn draw(credentials: &ClientCredentials, client: ClientId) -> Result<ClientKeyring> {
        let ((private, key), signer) = (draw_key()?, proof::key_of(&credentials.token));
        let signature = signer.sign(&statement(&key)).as_ref().try_into()?;
        let pass = Pass { key, token: signer.public_key().as_ref().try_into()?, signature };
        // Peers know only the public key of a named token.
        let token = &credentials.token;
        let secret = secret_of(blake3::hash(if named::is_named(token) {
            &pass.token
        } else {
            token.as_bytes()
        }));
        Ok(ClientKeyring { private, client, pass, secret })
    }
}

impl Bearer for ClientKeyring {
    fn client(&self) -> ClientId {
        self.client
    }

    fn pass(&self) -> &Pass {
        &self.pass
    }

    fn agree(&self, theirs: &Card, sealing: &[u8], opening: &[u8]) -> Option<Arc<dyn Cipher>> {
        derive(&self.private, theirs.key, &self.secret, [sealing, opening])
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
