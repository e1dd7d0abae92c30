//! Which library's AES-GCM protects the links' records.
//!
//! aws-lc uses the vector AES instructions only with AVX-512, and ring uses them with AVX2 too.
//! rustls's own `ring` feature would do this job, but with both providers compiled in, rustls
//! panics in any other part of a user's program that relies on its default.

use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce as RingNonce, UnboundKey};
use rustls::crypto::CipherSuiteCommon;
use rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256 as STOCK;
use rustls::crypto::cipher::{
    AeadKey, InboundOpaqueMessage, InboundPlainMessage, Iv, MessageDecrypter, MessageEncrypter,
    Nonce, OutboundOpaqueMessage, OutboundPlainMessage, PrefixedPayload, Tls13AeadAlgorithm,
    UnsupportedOperationError, make_tls13_aad,
};
use rustls::{
    ConnectionTrafficSecrets, ContentType, Error, ProtocolVersion, SupportedCipherSuite,
    Tls13CipherSuite,
};
use std::sync::LazyLock;

/// `TLS13_AES_128_GCM_SHA256`, by whichever library is faster on this processor.
pub fn suite() -> SupportedCipherSuite {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f") {
        return (&*WITH_RING).into();
    }
    STOCK
}

#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
static WITH_RING: LazyLock<Tls13CipherSuite> = LazyLock::new(|| {
    let stock = STOCK.tls13().expect("it is a suite of TLS 1.3");
    let common = CipherSuiteCommon { ..stock.common };
    Tls13CipherSuite { common, aead_alg: &Ring, quic: None, ..*stock }
});

struct Ring;

impl Tls13AeadAlgorithm for Ring {
    fn encrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageEncrypter> {
        Direction::new(&key, iv)
    }

    fn decrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageDecrypter> {
        Direction::new(&key, iv)
    }

    fn key_len(&self) -> usize {
        AES_128_GCM.key_len()
    }

    fn extract_keys(
        &self,
        _: AeadKey,
        _: Iv,
    ) -> Result<ConnectionTrafficSecrets, UnsupportedOperationError> {
        Err(UnsupportedOperationError)
    }
}

/// The key of one direction of a link.
struct Direction {
    key: LessSafeKey,
    iv: Iv,
}

impl Direction {
    fn new(key: &AeadKey, iv: Iv) -> Box<Direction> {
        let key = UnboundKey::new(&AES_128_GCM, key.as_ref()).expect("rustls heeds `key_len`");
        Box::new(Direction { key: LessSafeKey::new(key), iv })
    }

    fn nonce(&self, record: u64) -> RingNonce {
        RingNonce::assume_unique_for_key(Nonce::new(&self.iv, record).0)
    }
}

impl MessageEncrypter for Direction {
    fn encrypt(
        &mut self,
        plain: OutboundPlainMessage,
        record: u64,
    ) -> Result<OutboundOpaqueMessage, Error> {
        let length = self.encrypted_payload_len(plain.payload.len());
        let mut sealed = PrefixedPayload::with_capacity(length);
        sealed.extend_from_chunks(&plain.payload);
        sealed.extend_from_slice(&[plain.typ.into()]);
        let header = Aad::from(make_tls13_aad(length));
        self.key
            .seal_in_place_append_tag(self.nonce(record), header, &mut sealed)
            .or(Err(Error::EncryptError))?;
        // Every protected record of TLS 1.3 passes for application data of TLS 1.2.
        Ok(OutboundOpaqueMessage::new(
            ContentType::ApplicationData,
            ProtocolVersion::TLSv1_2,
            sealed,
        ))
    }

    /// The content's type takes a byte.
    fn encrypted_payload_len(&self, plain: usize) -> usize {
        plain + 1 + AES_128_GCM.tag_len()
    }
}

impl MessageDecrypter for Direction {
    fn decrypt<'a>(
        &mut self,
        mut sealed: InboundOpaqueMessage<'a>,
        record: u64,
    ) -> Result<InboundPlainMessage<'a>, Error> {
        let header = Aad::from(make_tls13_aad(sealed.payload.len()));
        let opened = self.key.open_in_place(self.nonce(record), header, &mut sealed.payload);
        let length = opened.or(Err(Error::DecryptError))?.len();
        sealed.payload.truncate(length);
        sealed.into_tls13_unpadded_message()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trust::{Authority, tls};
    use rustls::{ClientConnection, Connection, ServerConnection};
    use std::io::{Read, Write};

    fn sent_by(end: &mut Connection) -> Vec<u8> {
        let mut wire = Vec::new();
        while end.write_tls(&mut wire).unwrap() > 0 {}
        wire
    }

    fn receive(end: &mut Connection, mut wire: &[u8]) -> Result<Vec<u8>, Error> {
        let mut plain = Vec::new();
        while !wire.is_empty() {
            end.read_tls(&mut wire).unwrap();
            end.process_new_packets()?;
            // It ends with an error when nothing more has come.
            end.reader().read_to_end(&mut plain).unwrap_err();
        }
        Ok(plain)
    }

    #[test]
    fn each_library_reads_the_other_and_refuses_a_changed_record() {
        let credentials = Authority::generate().unwrap().issue("a").unwrap();
        for (first, second) in [(STOCK, (&*WITH_RING).into()), ((&*WITH_RING).into(), STOCK)] {
            let dial = tls::peer(&credentials, first).unwrap().0;
            let accept = tls::peer(&credentials, second).unwrap().1;
            let name = tls::ANY_PEER.try_into().unwrap();
            let a = &mut ClientConnection::new(dial, name).unwrap().into();
            let b = &mut ServerConnection::new(accept).unwrap().into();
            for _ in 0..2 {
                receive(b, &sent_by(a)).unwrap();
                receive(a, &sent_by(b)).unwrap();
            }
            for size in [1, 100, 1 << 14, 50_000] {
                let text: Vec<_> = (0..size).map(|at| at as u8).collect();
                a.writer().write_all(&text).unwrap();
                b.writer().write_all(&text).unwrap();
                assert!(receive(b, &sent_by(a)) == Ok(text.clone()));
                assert!(receive(a, &sent_by(b)) == Ok(text));
            }
            a.writer().write_all(b"true").unwrap();
            let mut wire = sent_by(a);
            wire[6] ^= 1;
            assert_eq!(receive(b, &wire), Err(Error::DecryptError));
        }
    }
}
