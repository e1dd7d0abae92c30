//! Keeps a peer from reading its own network for whoever names an origin, or answers for one.

use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use url::{Host, Url};

/// The networks of IPv4 that are not the public internet, with the lengths of their prefixes.
const PRIVATE: [([u8; 4], u32); 13] = [
    ([0, 0, 0, 0], 8),
    ([10, 0, 0, 0], 8),
    ([100, 64, 0, 0], 10),
    ([127, 0, 0, 0], 8),
    ([169, 254, 0, 0], 16),
    ([172, 16, 0, 0], 12),
    ([192, 0, 0, 0], 24),
    ([192, 0, 2, 0], 24),
    ([192, 168, 0, 0], 16),
    ([198, 18, 0, 0], 15),
    ([198, 51, 100, 0], 24),
    ([203, 0, 113, 0], 24),
    ([224, 0, 0, 0], 3),
];

fn is_public(address: IpAddr) -> bool {
    match address.to_canonical() {
        IpAddr::V4(it) => PRIVATE
            .iter()
            .all(|&(net, bits)| (it.to_bits() ^ u32::from_be_bytes(net)).leading_zeros() < bits),
        IpAddr::V6(it) => match it.segments() {
            // NAT64 leads to the address at its end.
            [0x64, 0xff9b, 0, 0, 0, 0, ..] => {
                is_public(Ipv4Addr::from_bits(it.to_bits() as u32).into())
            }
            // Tunnels, and what is kept for protocols and documents.
            [0x2001, 0..0x200 | 0xdb8, ..] | [0x2002, ..] => false,
            [first, ..] => (0x2000..0x3fff).contains(&first),
        },
    }
}

fn refusal(host: impl std::fmt::Display) -> String {
    format!("{host} is a private address, which a peer reads only with --private-origins")
}

/// Refuses a URL that has a private address in place of a name. Names go through [`PublicNames`].
pub fn check(url: &Url) -> Result<(), String> {
    let address: IpAddr = match url.host() {
        Some(Host::Ipv4(it)) => it.into(),
        Some(Host::Ipv6(it)) => it.into(),
        _ => return Ok(()),
    };
    is_public(address).then_some(()).ok_or_else(|| refusal(address))
}

fn only_public(
    name: &str,
    found: impl Iterator<Item = SocketAddr>,
) -> Result<Vec<SocketAddr>, String> {
    let public = Vec::from_iter(found.filter(|it| is_public(it.ip())));
    if public.is_empty() { Err(refusal(name)) } else { Ok(public) }
}

/// The addresses that it gives are those that are dialled, so a name can't change in between.
pub struct PublicNames;

impl Resolve for PublicNames {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(async move {
            let found = tokio::net::lookup_host((name.as_str(), 0)).await?;
            Ok(Box::new(only_public(name.as_str(), found)?.into_iter()) as Addrs)
        })
    }
}

/// Nothing is dialled.
#[test]
fn only_the_public_internet_passes_however_an_address_is_written() {
    let passes = |host| check(&format!("http://{host}/").parse().unwrap()).is_ok();
    let private = "127.0.0.1 2130706433 0x7f.1 0.0.0.0 10.1.2.3 100.127.0.1 169.254.1.1 172.31.0.1 \
        192.168.0.1 255.255.255.255 [::] [::1] [::ffff:10.0.0.1] [::10.0.0.1] [64:ff9b::a00:1] \
        [2002:a00:1::] [fd00::1] [fe80::1] [ff02::1]";
    assert_eq!(private.split(' ').find(|&it| passes(it)), None);
    let public =
        "11.0.0.1 100.128.0.1 172.32.0.1 223.1.1.1 [2600::1] [64:ff9b::b00:1] origin.example";
    assert_eq!(public.split(' ').find(|&it| !passes(it)), None);

    let [inner, outer] = ["10.0.0.1:0", "11.0.0.1:0"].map(|it| it.parse().unwrap());
    assert_eq!(only_public("name", [inner, outer].into_iter()), Ok(vec![outer]));
    only_public("name", [inner].into_iter()).unwrap_err();
}
