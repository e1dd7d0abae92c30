//! Showing that one has a token, without giving it away.
//!
//! A token is the seed of an Ed25519 key, which signs a secret of the TLS session. Peers know only
//! the public key, so neither what they store nor what they are shown is of use on another link.

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use rustls::Connection;
use serde::{Deserialize, Serialize};

/// A token's public key, and its signature for one link.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Proof {
    key: Vec<u8>,
    signature: Vec<u8>,
}

pub(super) fn key_of(token: &str) -> Ed25519KeyPair {
    let seed = blake3::derive_key("selvedge token signing key 1", token.as_bytes());
    Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed")
}

/// What a peer recognises the token's proofs by.
pub fn public_key(token: &str) -> Vec<u8> {
    key_of(token).public_key().as_ref().into()
}

fn challenge(tls: &Connection) -> Result<[u8; 32], rustls::Error> {
    tls.export_keying_material([0; 32], b"EXPORTER-selvedge-token", None)
}

impl Proof {
    /// It fails before the end of the handshake.
    pub fn new(token: &str, tls: &Connection) -> Result<Proof, rustls::Error> {
        let signature = key_of(token).sign(&challenge(tls)?).as_ref().into();
        Ok(Proof { key: public_key(token), signature })
    }

    /// The public key, if it signed for this link.
    pub fn signer(&self, tls: &Connection) -> Option<&[u8]> {
        let key = UnparsedPublicKey::new(&ED25519, &self.key);
        key.verify(&challenge(tls).ok()?, &self.signature).ok().map(|()| &self.key[..])
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Authority, tls};
    use super::*;
    use rustls::{ClientConnection, ServerConnection};
    use selvedge_types::net::Access;

    /// The client's and the peer's ends of a new session.
    fn session(authority: &Authority) -> [Connection; 2] {
        let dial = tls::client(&authority.client(Access::Admin)).unwrap();
        let (_, accept) = tls::peer(&authority.issue("a").unwrap()).unwrap();
        let client = ClientConnection::new(dial, tls::ANY_PEER.try_into().unwrap()).unwrap();
        let mut ends = [client.into(), Connection::from(ServerConnection::new(accept).unwrap())];
        for _ in 0..4 {
            let mut bytes = Vec::new();
            ends[0].write_tls(&mut bytes).unwrap();
            ends[1].read_tls(&mut &bytes[..]).unwrap();
            ends[1].process_new_packets().unwrap();
            ends.swap(0, 1);
        }
        ends
    }

    #[test]
    fn neither_a_proof_nor_a_peers_file_is_of_use_elsewhere() {
        let authority = Authority::generate().unwrap();
        let ([client, peer], [_, other]) = (session(&authority), session(&authority));
        let proof = Proof::new(authority.token(Access::Admin), &client).unwrap();
        let known = authority.issue("a").unwrap();
        let keys = known.token_keys.unwrap();
        assert_eq!(keys.access(proof.signer(&peer).unwrap()), Some(Access::Admin));
        assert_eq!(proof.signer(&other), None);
        assert_eq!(known.tokens.access(&proof.key), None);
    }
}
