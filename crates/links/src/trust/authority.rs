//! A fabric's own certificate authority, and its tokens.

use super::{
    ClientCredentials, Credentials, HostTerms, Terms, TokenDigests, file, keyring, proof, tls,
};
use crate::random;
use anyhow::{Context, Result, ensure};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, PKCS_ED25519};
use selvedge_types::{FabricId, SmolStr, net::Access};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fs, iter::successors, path::Path};

const CLIENT_FILES: [(&str, Access); 3] =
    [("read.toml", Access::Read), ("write.toml", Access::Write), ("admin.toml", Access::Admin)];
/// A named token's file that is not used outlasts so many finished rotations. TLS takes no chain that is much longer.
const BRIDGES: usize = 4;

/// The secret from which every credential of one fabric comes. No running peer needs it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Authority {
    #[serde(with = "file::fabric_id")]
    fabric: FabricId,
    #[serde(flatten)]
    current: Passes,
    key: String,
    retiring: Option<Retiring>,
    sole: Option<Sole>,
    /// Whether it has ever let a fabric of one grow.
    #[serde(default)]
    has_grown: bool,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    hosts: BTreeMap<String, HostTerms>,
    /// Those of finished rotations, the last first. Peers go on showing them, for named tokens' files.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    bridges: Vec<String>,
}

/// The peer of a fabric of one, until the rotation that its growth began is finished.
#[derive(Clone, Serialize, Deserialize)]
struct Sole {
    name: SmolStr,
    /// Set once the fabric may grow.
    first_joiner: Option<SmolStr>,
}

/// What clients are given.
#[derive(Clone, Serialize, Deserialize)]
struct Passes {
    read_token: String,
    write_token: String,
    admin_token: String,
    certificate: String,
}

/// What is still accepted while a rotation is under way.
#[derive(Clone, Serialize, Deserialize)]
struct Retiring {
    #[serde(flatten)]
    passes: Passes,
    /// The current key's certificate, signed by the old key. With it, whoever still trusts only
    /// the old key accepts a peer's new certificate, which saves a third round of restarts.
    bridge: String,
    /// Whether a peer could act alone under the old key. Only its tokens are accepted then.
    #[serde(default)]
    was_alone: bool,
    /// The growth that was not finished when this rotation began.
    earlier: Option<Box<Retiring>>,
}

impl Retiring {
    fn digests(&self, shown: fn(&str) -> Vec<u8>) -> Box<TokenDigests> {
        let retiring = self.earlier.as_ref().map(|it| it.digests(shown));
        Box::new(TokenDigests { retiring, ..self.passes.digests(shown) })
    }
}

impl Authority {
    /// The name of its file.
    pub const FILE: &str = "authority.toml";
    /// The folder that has the old clients' files while a rotation is under way.
    pub const RETIRING: &str = "retiring";
    const KIND: &str = "a fabric's authority";

    /// Draws a new fabric's id, key and tokens.
    pub fn generate() -> Result<Authority> {
        Authority::draw(FabricId(random()))
    }

    fn draw(fabric: FabricId) -> Result<Authority> {
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        let token = |level| format!("{level}-{:016x}{:016x}{:016x}", random(), random(), random());
        let current = Passes {
            read_token: token("read"),
            write_token: token("write"),
            admin_token: token("admin"),
            certificate: own_params(fabric).self_signed(&key)?.pem(),
        };
        let key = key.serialize_pem();
        Ok(Authority {
            fabric,
            current,
            key,
            retiring: None,
            sole: None,
            has_grown: false,
            hosts: BTreeMap::new(),
            bridges: Vec::new(),
        })
    }

    /// Declares that `name` is the fabric's only peer, so that its credentials let it act alone.
    pub fn let_act_alone(&mut self, name: &str) {
        self.sole = Some(Sole { name: name.into(), first_joiner: None });
    }

    /// The peer that may act alone, if any does.
    pub fn sole_peer(&self) -> Option<&SmolStr> {
        self.sole.as_ref().filter(|sole| sole.first_joiner.is_none()).map(|sole| &sole.name)
    }

    /// Whether it has ever let a fabric of one grow.
    pub fn has_grown(&self) -> bool {
        self.has_grown
    }

    /// The founder and its first joiner, until the growth is finished or another rotation begins.
    pub fn growth(&self) -> Option<(&SmolStr, &SmolStr)> {
        let is_growing = self.retiring.as_ref().is_some_and(|it| it.was_alone);
        let Sole { name, first_joiner } = self.sole.as_ref().filter(|_| is_growing)?;
        Some((name, first_joiner.as_ref()?))
    }

    /// Lets a fabric of one admit `joiner`. The right to act alone ends with the key and the tokens
    /// that it was given under, so this begins a rotation in which only the tokens overlap.
    pub fn grow(&mut self, joiner: &str) -> Result<()> {
        let name = self.sole_peer().context("the fabric has grown already")?.clone();
        ensure!(
            self.retiring.is_none(),
            "a fabric of one peer gets a new key as it grows: first end the rotation that is under \
             way, with `rotate --finish`"
        );
        self.begin_rotation()?;
        self.retiring.iter_mut().for_each(|it| it.was_alone = true);
        self.sole = Some(Sole { name, first_joiner: Some(joiner.into()) });
        self.has_grown = true;
        Ok(())
    }

    /// Draws a new key and new tokens, or fails if an operator's rotation is under way already. Peers
    /// with credentials issued from now on work with the old ones and with the new.
    pub fn begin_rotation(&mut self) -> Result<()> {
        ensure!(
            self.retiring.as_ref().is_none_or(|it| it.was_alone),
            "nothing was replaced, since a rotation is under way: go on with its steps, up to \
             `rotate --finish`. If its new credentials may have leaked too, then rotate again"
        );
        let next = Authority::draw(self.fabric)?;
        let bridge = own_params(self.fabric).signed_by(&next.key()?, &self.issuer()?)?.pem();
        let (passes, earlier) = (self.current.clone(), self.retiring.take().map(Box::new));
        let retiring = Some(Retiring { passes, bridge, was_alone: false, earlier });
        let (sole, hosts) = (self.sole.take(), std::mem::take(&mut self.hosts));
        let (has_grown, bridges) = (self.has_grown, std::mem::take(&mut self.bridges));
        *self = Authority { retiring, sole, hosts, has_grown, bridges, ..next };
        Ok(())
    }

    /// Peers with credentials issued from now on refuse the old key and tokens.
    pub fn finish_rotation(&mut self) -> Result<()> {
        let retiring = self.retiring.take().context("no rotation is under way")?;
        let ended = successors(Some(&retiring), |it| it.earlier.as_deref());
        self.bridges.splice(..0, ended.map(|it| it.bridge.clone()));
        self.bridges.truncate(BRIDGES);
        self.sole.take_if(|sole| sole.first_joiner.is_some());
        Ok(())
    }

    /// Writes the authority's file and one for each kind of client, readable only by their owner.
    pub fn save_in(&self, folder: &Path) -> Result<()> {
        file::save(&folder.join(Self::FILE), Self::KIND, self)?;
        let old = folder.join(Self::RETIRING);
        for (name, access) in CLIENT_FILES {
            match &self.retiring {
                Some(retiring) => retiring.passes.client(access).save(old.join(name))?,
                // A file that stays has nothing that a renewed peer accepts.
                None => drop(fs::remove_file(old.join(name)).and_then(|()| fs::remove_dir(&old))),
            }
            self.client(access).save(folder.join(name))?;
        }
        Ok(())
    }

    /// Reads the authority that was saved in `folder`.
    pub fn load_from(folder: &Path) -> Result<Authority> {
        file::load(&folder.join(Self::FILE), Self::KIND)
    }

    /// The same, for a command that may change it. Others wait until the file is dropped.
    pub fn lock(folder: &Path) -> Result<(Authority, fs::File)> {
        let lock = fs::File::open(folder).and_then(|it| it.lock().map(|()| it));
        let authority = Authority::load_from(folder)?;
        Ok((authority, lock.with_context(|| format!("can't lock {}", folder.display()))?))
    }

    /// The admin's credentials from before the rotation, if one is under way.
    pub fn retiring_admin(&self) -> Option<ClientCredentials> {
        Some(self.retiring.as_ref()?.passes.client(Access::Admin))
    }

    /// What the card of a peer names that has the present key and tokens.
    pub fn era(&self) -> u32 {
        keyring::era_name(&keyring::era_secret(&self.digests(|token| token.into())))
    }

    /// The fabric's id.
    pub fn fabric(&self) -> FabricId {
        self.fabric
    }

    /// The token for `access`. No token allows more than the admin's.
    pub fn token(&self, access: Access) -> &str {
        self.current.token(access)
    }

    /// Credentials for a native client.
    pub fn client(&self, access: Access) -> ClientCredentials {
        self.current.client(access)
    }

    /// What is fixed for `host`.
    pub fn terms_of(&self, host: &str) -> HostTerms {
        self.hosts.get(host).cloned().unwrap_or_default()
    }

    /// Notes the terms that are `given` for `host`, and returns all that hold for it now.
    pub fn amend_terms(&mut self, host: &str, given: HostTerms) -> HostTerms {
        let old = self.terms_of(host);
        let terms = HostTerms {
            site: given.site.or(old.site),
            region: given.region.or(old.region),
            max_size: given.max_size.or(old.max_size),
            expires: given.expires.or(old.expires),
        };
        self.hosts.extend((terms != HostTerms::default()).then(|| (host.into(), terms.clone())));
        terms
    }

    /// A key and a certificate for the peer called `name`.
    pub fn issue(&self, name: &str) -> Result<Credentials> {
        self.issue_on(name, Terms::default())
    }

    /// The same, with limits.
    pub fn issue_on(&self, name: &str, terms: Terms) -> Result<Credentials> {
        let plain = |c: u8| c.is_ascii_alphanumeric() || b"-_.".contains(&c);
        ensure!(
            name.len() <= 64
                && name.starts_with(|c: char| c.is_ascii_alphanumeric())
                && name.bytes().all(plain),
            "{name:?} is not a peer's name: use 1 to 64 letters, digits, '-', '_' or '.', \
             starting with a letter or digit"
        );
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        let names = [tls::ANY_PEER.into(), tls::TAKES_PROOFS.into(), tls::subject(name)];
        let settled = self.retiring.is_none().then(|| super::succession::SETTLED.into());
        let names = names.into_iter().chain(settled).chain(terms.names());
        let mut params = CertificateParams::new(Vec::from_iter(names))?;
        params.distinguished_name.push(DnType::CommonName, name);
        let sole = self.sole.as_ref().filter(|sole| sole.name == name);
        let mut credentials = Credentials {
            fabric: self.fabric,
            name: name.into(),
            may_act_alone: sole.is_some_and(|sole| sole.first_joiner.is_none()),
            first_joiner: sole.and_then(|sole| sole.first_joiner.clone()),
            terms,
            authority: self.current.certificate.clone(),
            certificate: params.signed_by(&key, &self.issuer()?)?.pem(),
            key: key.serialize_pem(),
            tokens: self.digests(|token| token.into()),
            token_keys: Some(self.digests(proof::public_key)),
        };
        for Retiring { passes, bridge, was_alone, .. } in
            successors(self.retiring.as_ref(), |it| it.earlier.as_deref())
        {
            if !was_alone {
                credentials.authority += &passes.certificate;
            }
            credentials.certificate += bridge;
        }
        credentials.certificate.extend(self.bridges.iter().map(String::as_str));
        Ok(credentials)
    }

    /// The digests of what is `shown` for each token that is accepted.
    fn digests(&self, shown: fn(&str) -> Vec<u8>) -> TokenDigests {
        let retiring = self.retiring.as_ref().map(|old| old.digests(shown));
        TokenDigests { retiring, ..self.current.digests(shown) }
    }

    fn issuer(&self) -> Result<Issuer<'static, KeyPair>> {
        Ok(Issuer::new(own_params(self.fabric), self.key()?))
    }

    /// The parser's error may quote the key.
    pub(super) fn key(&self) -> Result<KeyPair> {
        KeyPair::from_pem(&self.key).ok().context("the authority's key is damaged")
    }
}

impl Passes {
    fn token(&self, access: Access) -> &str {
        match access {
            Access::Named(_) => unreachable!("an authority has no named token"),
            Access::Read => &self.read_token,
            Access::Write => &self.write_token,
            Access::Admin | Access::Peer => &self.admin_token,
        }
    }

    fn client(&self, access: Access) -> ClientCredentials {
        ClientCredentials {
            token: self.token(access).into(),
            authority: self.certificate.clone(),
            file: None,
        }
    }

    fn digests(&self, shown: fn(&str) -> Vec<u8>) -> TokenDigests {
        let [read, write, admin] = [Access::Read, Access::Write, Access::Admin]
            .map(|access| blake3::hash(&shown(self.token(access))));
        TokenDigests { read, write, admin, retiring: None }
    }
}

/// Certificates keep rcgen's validity of two millennia, so that no wrong clock can split a fabric.
fn own_params(fabric: FabricId) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, format!("Selvedge fabric {fabric}"));
    // The levels below it are for its successors' bridges.
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    params
}
