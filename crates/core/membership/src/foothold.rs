//! What a process finds on its own machine of the address that it advertises.

use alloc::{format, string::ToString, vec::Vec};
use core::net::IpAddr;
use selvedge_types::SmolStr;
use selvedge_types::net::SocketAddr;

/// How much of what a process advertises is its machine's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Foothold {
    /// The `HOST:PORT` that it advertises, if that has a DNS name, wherever the name leads.
    pub name: Option<SmolStr>,
    /// What stands for its machine and no other: that name, or else the number. Behind NAT or on
    /// loopback nothing does.
    pub anchor: Option<SmolStr>,
    /// Whether its machine has the address, so that no earlier process can still listen there.
    pub has_address: bool,
    /// The machine's addresses, if the anchor is a name. Others must find that it leads to none but these.
    pub interfaces: Vec<IpAddr>,
}

impl Foothold {
    /// That of a process on loopback.
    pub const LOOPBACK: Foothold =
        Foothold { name: None, anchor: None, has_address: true, interfaces: Vec::new() };

    /// That of a process which gives out `address`, on a machine with these `interfaces`. If it was given
    /// a `host` name, that comes with the addresses which its own resolver has for it.
    pub fn find(
        address: SocketAddr,
        host: Option<(&str, &[SocketAddr])>,
        interfaces: &[IpAddr],
    ) -> Foothold {
        // Loopback stands for each clone of the machine too.
        let is_own = |it: &SocketAddr| !it.ip().is_loopback() && interfaces.contains(&it.ip());
        let name = host.map(|(host, _)| host.trim_end_matches('.').to_ascii_lowercase());
        let name = name.map(|host| SmolStr::from(format!("{host}:{}", address.port())));
        let has_name = host.is_some_and(|(_, found)| !found.is_empty() && found.iter().all(is_own));
        let anchor =
            name.clone().filter(|_| has_name).unwrap_or_else(|| address.to_string().into());
        Foothold {
            name,
            anchor: is_own(&address).then_some(anchor),
            has_address: is_own(&address) || address.ip().is_loopback(),
            interfaces: if has_name { interfaces.into() } else { Vec::new() },
        }
    }

    /// Its anchor, if that is a name.
    pub(crate) fn own_name(&self) -> Option<&SmolStr> {
        self.anchor.as_ref().filter(|it| it.parse::<SocketAddr>().is_err())
    }

    /// The anchor that views should have in place of the `listed` one, for a process at `address`. What
    /// it still advertises stays, since a record or an address may only be late.
    pub(crate) fn to_list(&self, address: SocketAddr, listed: Option<&SmolStr>) -> Option<SmolStr> {
        let is_advertised = |listed: &&SmolStr| {
            self.name.as_ref() == Some(listed)
                || self.anchor.is_none() && listed.parse() == Ok(address)
        };
        listed.filter(is_advertised).or(self.anchor.as_ref()).cloned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_leads_to_this_machine_alone_is_an_anchor() {
        let [own, other, loopback] =
            ["10.0.0.1:7", "10.0.0.2:7", "127.0.1.1:7"].map(|it| it.parse::<SocketAddr>().unwrap());
        let find = |address, found: Option<&[SocketAddr]>| {
            let host = found.map(|found| ("North.", found));
            let it = Foothold::find(address, host, &[own.ip(), loopback.ip()]);
            (it.anchor.unwrap_or_default(), it.has_address)
        };
        assert_eq!(find(own, Some(&[own])), ("north:7".into(), true));
        for found in [None, Some(&[own, other][..]), Some(&[loopback]), Some(&[])] {
            assert_eq!(find(own, found), ("10.0.0.1:7".into(), true));
        }
        assert_eq!(find(other, Some(&[other])), ("".into(), false));
        assert_eq!(find(loopback, None), ("".into(), true));
    }
}
