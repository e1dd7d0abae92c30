//! The keys with which a token's holder signs requests to S3.
//!
//! A peer must know such a secret to check a signature, so it is not the token, and opens only reads.
//! It is derived from what peers have of the fabric's own tokens. So a rotation ends it. Every host's
//! credentials have those, so it also takes a salt, which only a member can learn.

use super::TokenDigests;
use selvedge_types::net::Access;
use selvedge_types::token::TokenId;

/// A token's keys for S3.
pub struct S3Keys {
    /// It is no secret.
    pub id: String,
    /// It can't be told from the id.
    pub secret: String,
}

impl S3Keys {
    /// How each id begins.
    pub const PREFIX: &str = "SELVEDGE";

    /// Whether `id` is as long as a token's could be.
    pub fn may_be_id(id: &str) -> bool {
        [0, 2 * size_of::<TokenId>()].map(|it| S3Keys::PREFIX.len() + MARK + it).contains(&id.len())
    }

    fn derive(digest: blake3::Hash, named: Option<TokenId>, salt: &[u8; 32]) -> S3Keys {
        let digest = blake3::keyed_hash(salt, digest.as_bytes());
        let hex = |context, rest: &str| {
            blake3::keyed_hash(&blake3::derive_key(context, digest.as_bytes()), rest.as_bytes())
                .to_hex()
        };
        let named = named.map(|it| format!("{it:?}")).unwrap_or_default();
        let id = format!("{}{}{named}", S3Keys::PREFIX, &hex("selvedge s3 key id 1", "")[..MARK]);
        S3Keys { secret: hex("selvedge s3 secret key 1", &id)[..40].into(), id }
    }
}

/// So many letters of an id say which of the fabric's tokens it is derived from.
const MARK: usize = 16;

impl TokenDigests {
    /// The keys of `token`, which the caller has found valid.
    pub fn s3_keys(&self, token: &str, salt: &[u8; 32]) -> S3Keys {
        match super::named::id_of(token) {
            Some(id) => S3Keys::derive(self.admin, Some(id), salt),
            None => S3Keys::derive(blake3::hash(token.as_bytes()), None, salt),
        }
    }

    /// The keys that have this id, and whose they are. A named token may have ended since.
    pub fn s3_keys_of(&self, id: &str, salt: &[u8; 32]) -> Option<(S3Keys, Access)> {
        let named = match id.get(S3Keys::PREFIX.len() + MARK..)? {
            "" => None,
            hex => Some(TokenId(u128::from_str_radix(hex, 16).ok()?.to_be_bytes())),
        };
        let all = self.all().filter(|it| named.is_none() || it.1 == Access::Admin);
        let mut all = all.map(|(digest, _)| S3Keys::derive(digest, named, salt));
        Some((all.find(|it| it.id == id)?, named.map_or(Access::Read, Access::Named)))
    }
}

#[test]
fn keys_last_until_the_end_of_a_rotation_and_no_lower_token_gives_a_named_ones() {
    let digests = |round: &str, retiring| {
        let [read, write, admin] =
            ["r", "w", "a"].map(|it| blake3::hash(format!("{it}{round}").as_bytes()));
        TokenDigests { read, write, admin, retiring }
    };
    let (old, named) = (digests("1", None), super::named::draw());
    let (during, after) = (digests("2", Some(old.clone().into())), digests("2", None));
    let (id, salt) = (super::named::id_of(&named).unwrap(), &[1; 32]);
    for (token, access) in [("r1", Access::Read), ("a1", Access::Read), (&named, Access::Named(id))]
    {
        let keys = old.s3_keys(token, salt);
        let (found, whose) = during.s3_keys_of(&keys.id, salt).unwrap();
        assert!(found.secret == keys.secret && whose == access && S3Keys::may_be_id(&keys.id));
        assert!(after.s3_keys_of(&keys.id, salt).is_none());
        assert!(old.s3_keys_of(&keys.id, &[2; 32]).is_none());
        assert!(old.s3_keys(token, &[2; 32]).secret != keys.secret);
    }
    assert!(after.s3_keys_of(&during.s3_keys("r1", salt).id, salt).is_none());
    assert!(after.s3_keys_of(&during.s3_keys(&named, salt).id, salt).is_some());
    assert!(old.s3_keys_of(&S3Keys::derive(old.read, Some(id), salt).id, salt).is_none());
    assert!(["SELVEDGE", &"é".repeat(30)].iter().all(|it| old.s3_keys_of(it, salt).is_none()));
}
