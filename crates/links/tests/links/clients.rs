//! What a client gives away, and what it can make a peer hold.

use super::{End, any_port, until, until_among};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use selvedge_links::{Arrival, Authority, Credentials, Limits, Links};
use selvedge_types::AddressCheck;
use selvedge_types::net::{Access, Frame, Lane, LinkEvent, Outgoing};
use std::io::{Read, Write};
use std::sync::Arc;
use std::time::Duration;

/// A peer with these limits, and clients whose links to it are open.
async fn served<const N: usize>(limits: Limits) -> (End, [End; N]) {
    let authority = Authority::generate().unwrap();
    let mut peer = End::at(&authority.issue("a").unwrap(), any_port(), limits);
    let mut clients = [(); N].map(|()| End::client(&authority.client(Access::Read)));
    for (before, client) in clients.iter_mut().enumerate() {
        client.send(peer.address, 0, 0);
        until(&mut peer, client, |peer, _| peer.numbers().len() > before).await;
    }
    (peer, clients)
}

/// Sends as much of a large frame as one turn does, which is 2 MiB at most.
async fn begin_frame(client: &mut End, peer: &End) {
    client.send(peer.address, 1, 4 << 20);
    client.turn().await;
}

async fn until_open(peer: &mut End, links: usize) {
    let mut nobody = End::peer(&Authority::generate().unwrap(), "x");
    until(peer, &mut nobody, |peer, _| peer.open() == links).await;
}

#[tokio::test]
async fn unfinished_frames_have_a_budget() {
    let limits =
        Limits { unfinished_bytes: 10_000, unfinished: Duration::MAX, ..Limits::default() };
    let (mut peer, [mut stalled, mut sound]) = served(limits).await;
    begin_frame(&mut stalled, &peer).await;
    until_open(&mut peer, 1).await;
    sound.send(peer.address, 2, 5000);
    until(&mut peer, &mut sound, |peer, _| peer.numbers() == [0, 0, 2]).await;
    assert!(!sound.saw(LinkEvent::Broken));
}

#[tokio::test]
async fn an_unfinished_frame_has_an_end() {
    let limits = Limits { unfinished: Duration::from_millis(10), ..Limits::default() };
    let (mut peer, [mut stalled, _idle]) = served(limits).await;
    begin_frame(&mut stalled, &peer).await;
    until_open(&mut peer, 1).await;
}

#[tokio::test]
async fn a_clients_frame_is_no_larger_than_a_request() {
    let (mut peer, [mut client]) = served(Limits::default()).await;
    client.send(peer.address, 1, 6 << 20);
    until(&mut peer, &mut client, |_, client| client.saw(LinkEvent::Broken)).await;
    assert_eq!(peer.numbers(), [0]);
}

#[tokio::test]
async fn unread_answers_have_a_budget() {
    let limits = Limits { queued_bytes: 1 << 20, ..Limits::default() };
    let (mut peer, _clients) = served::<8>(limits).await;
    for arrival in std::mem::take(&mut peer.arrivals) {
        let Arrival::Frame { from: to, frame, .. } = arrival else { continue };
        let frame = Frame { body: vec![0; 400_000].into(), ..frame };
        peer.links.send(Outgoing { to, lane: Lane::Data, frame });
    }
    assert!(peer.links.traffic().queued_bytes <= 1 << 20);
    assert_eq!(peer.open(), 2);
}

#[tokio::test]
async fn only_so_many_clients_get_a_quic_window_and_the_others_stay_on_tcp() {
    let authority = Authority::generate().unwrap();
    let limits = Limits { quic_everywhere: true, ..Limits::default() };
    let (listener, _) = crate::quic::bind().await;
    let (address, credentials) = (listener.local_addr().unwrap(), authority.issue("a").unwrap());
    let links = Links::of_peer(&credentials, "a".into(), address, listener, limits).unwrap();
    let (mut peer, mut clients) = (End { links, address, arrivals: Vec::new() }, Vec::new());
    for number in 0..36 {
        let links = Links::of_client(&authority.client(Access::Read), Some("b".into()), limits);
        let mut client = End { links: links.unwrap(), address: any_port(), arrivals: Vec::new() };
        for _ in 0..20 {
            peer.arrivals.clear();
            client.send(peer.address, number, 20_000);
            let has_arrived = |peer: &End, _: &End| peer.numbers() == [number];
            until_among(&mut peer, &mut client, &mut clients, has_arrived).await;
        }
        let upgraded = 32.min(number as usize + 1);
        let is_upgraded = |peer: &End, _: &End| peer.links.traffic().quic_links >= upgraded;
        until_among(&mut peer, &mut client, &mut clients, is_upgraded).await;
        clients.push(client);
    }
    assert_eq!((peer.links.traffic().quic_links, peer.open()), (32, 36));
}

fn file_of(credentials: &Credentials) -> toml::Table {
    toml::Table::try_from(credentials).unwrap()
}

#[tokio::test]
async fn whoever_has_a_peers_credentials_is_not_sent_the_token() {
    let authority = Authority::generate().unwrap();
    let file = file_of(&authority.issue("removed").unwrap());
    let pem = |name: &str| file[name].as_str().unwrap().as_bytes();
    let chain = vec![CertificateDer::from_pem_slice(pem("certificate")).unwrap()];
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let config = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(chain, PrivateKeyDer::from_pem_slice(pem("key")).unwrap())
        .unwrap();
    let listener = std::net::TcpListener::bind(any_port()).unwrap();
    let mut client = End::client(&authority.client(Access::Admin));
    client.send(listener.local_addr().unwrap(), 0, 0);
    let heard = std::thread::spawn(move || {
        let tls = rustls::ServerConnection::new(config.into()).unwrap();
        let mut hello = [0; 1024];
        let mut stream = rustls::StreamOwned::new(tls, listener.accept().unwrap().0);
        let size = stream.read(&mut hello).unwrap();
        String::from_utf8_lossy(&hello[..size]).into_owned()
    });
    until(&mut client, &mut End::peer(&authority, "x"), |_, _| heard.is_finished()).await;
    let heard = heard.join().unwrap();
    assert!(!heard.is_empty() && !heard.contains(authority.token(Access::Admin)));
}

/// The hello is written out, since its bytes and the refusal's must stay readable for every release.
#[tokio::test]
async fn another_release_is_told_why_it_gets_no_link() {
    let authority = Authority::generate().unwrap();
    let (mut peer, credentials) = (End::peer(&authority, "a"), authority.client(Access::Admin));
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(credentials.authority.as_bytes()).unwrap()).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let config = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let config = Arc::new(config);
    for (rules, age) in [(2, "an earlier"), (3, "an earlier"), (100, "a later")] {
        let token = credentials.token.as_bytes();
        let hello = [&[2, 0, 1, 0, 1, token.len() as u8], token, &[rules]].concat();
        let lengths = [hello.len() + 8, hello.len(), 0].map(|it| (it as u32).to_le_bytes());
        let name = "peer.selvedge.invalid".try_into().unwrap();
        let tls = rustls::ClientConnection::new(config.clone(), name).unwrap();
        let socket = std::net::TcpStream::connect(peer.address).unwrap();
        let heard = std::thread::spawn(move || {
            let (mut stream, mut answer) = (rustls::StreamOwned::new(tls, socket), [0; 1024]);
            stream.write_all(&[lengths.concat(), hello].concat()).unwrap();
            let size = stream.read(&mut answer).unwrap();
            answer[12..size].to_vec()
        });
        until(&mut peer, &mut End::peer(&authority, "x"), |_, _| heard.is_finished()).await;
        let heard = heard.join().unwrap();
        let cause = String::from_utf8_lossy(&heard);
        assert!(heard.starts_with(&[2, 1]), "{heard:?} is no refusal");
        assert!(cause.contains(&format!("the client runs {age} release")), "{cause}");
    }
}

#[tokio::test]
async fn clients_keep_neither_a_member_nor_an_operator_out() {
    let authority = Authority::generate().unwrap();
    let mut peer =
        End::at(&authority.issue("a").unwrap(), any_port(), Limits::default().within(16));
    let mut clients = [(); 12].map(|()| End::client(&authority.client(Access::Read)));
    for (number, client) in (0..).zip(&mut clients) {
        client.send(peer.address, number, 0);
        let is_settled = |peer: &End, client: &End| {
            peer.numbers().contains(&number) || client.saw(LinkEvent::Broken)
        };
        until(&mut peer, client, is_settled).await;
    }
    let mut others = vec![End::client(&authority.client(Access::Admin))];
    others.extend((0..8).map(|it| End::peer(&authority, &format!("member-{it}"))));
    for (number, other) in (100..).zip(&mut others) {
        let (from, to) = if number % 2 == 0 { (other, &mut peer) } else { (&mut peer, other) };
        from.send(to.address, number, 0);
        until(from, to, |_, to| to.numbers().contains(&number)).await;
        assert!(peer.open() <= 8);
    }
}

#[tokio::test]
async fn a_connection_to_a_members_address_counts_only_if_that_member_answers() {
    let (authority, listener) =
        (Authority::generate().unwrap(), selvedge_links::listen(any_port()).unwrap());
    let (address, router) = (listener.local_addr().unwrap(), ([127, 0, 0, 9], 7000).into());
    let links = Links::of_peer(
        &authority.issue("a").unwrap(),
        "a".into(),
        router,
        listener,
        Limits::default(),
    );
    let mut peer = End { links: links.unwrap(), address, arrivals: Vec::new() };
    let mut client = End::client(&authority.client(Access::Read));
    client.send(address, 0, 0);
    until(&mut peer, &mut client, |peer, _| peer.numbers() == [0]).await;
    for (name, answers) in [("a", true), ("b", false)] {
        let check =
            AddressCheck { address, names: vec![name.into()], timeout: Duration::from_secs(9) };
        let dial = tokio::spawn(client.links.dial_back(check));
        until(&mut peer, &mut client, |_, _| dial.is_finished()).await;
        assert_eq!(dial.await.unwrap(), answers);
    }

    let members = [("a", router), ("b", address)].map(|(name, address)| selvedge_view::Applicant {
        name: name.into(),
        site: name.into(),
        address,
        weight: 1,
        kinds: vec![],
    });
    client.links.locate(Arc::new(selvedge_testkit::running_view(members.into(), 64)));
    assert_eq!(client.open(), 0);
    client.send(address, 1, 0);
    until(&mut peer, &mut client, |_, client| client.rejection().is_some()).await;
}
