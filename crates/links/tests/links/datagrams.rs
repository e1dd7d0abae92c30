//! Sessions under the real cipher: only what the other end sealed is taken, and only once.

use selvedge_links::{Authority, ClientKeyring, ProcessKeyring};
use selvedge_net::datagram::{
    Bearer, Dropped, Flags, Keyring, MOST_BYTES, Party, Pass, ROOM, Session, Visit,
};
use selvedge_types::net::{Access, Card, Frame, Lane};
use selvedge_types::{Bytes, ClientId, FabricId, Incarnation, PeerId, Rng, ViewVersion};

const FABRIC: FabricId = FabricId(1);

fn start(authority: &Authority) -> ProcessKeyring {
    ProcessKeyring::draw(&authority.issue("p").unwrap()).unwrap()
}

fn party(id: u32, card: &Card) -> Party<'_> {
    Party { peer: PeerId(id), incarnation: Incarnation(7), admitted: ViewVersion(1), card }
}

fn sessions(a: &ProcessKeyring, b: &ProcessKeyring) -> Option<(Session, Session)> {
    let (first, second) = (party(0, a.card()), party(1, b.card()));
    Session::new(a, FABRIC, first, second).zip(Session::new(b, FABRIC, second, first))
}

fn pair() -> (Session, Session) {
    let authority = Authority::generate().unwrap();
    sessions(&start(&authority), &start(&authority)).unwrap()
}

fn frame() -> Frame {
    Frame { head: "a secret head".into(), body: "a body".into() }
}

fn seal(session: &mut Session) -> Bytes {
    session.seal(Lane::Data, Flags::default(), [frame()].iter())
}

#[test]
fn frames_are_hidden_and_arrive_once_in_any_order() {
    let (mut a, mut b) = pair();
    let sealed: Vec<_> = (0..100).map(|_| seal(&mut a)).collect();
    assert!(!sealed[0].windows(6).any(|part| part == b"secret"));
    let mut order: Vec<_> = (0..300).map(|it| it % 100).collect();
    Rng::new(1).shuffle(&mut order);
    let mut taken = [false; 100];
    for number in order {
        let expected = if taken[number] { Err(Dropped::Repeated) } else { Ok(vec![frame()]) };
        assert_eq!(b.open(&sealed[number]).map(|it| it.frames), expected);
        taken[number] = true;
    }
    let full = Frame { head: vec![1; ROOM - 6].into(), body: Bytes::new() };
    let quiet = Flags { is_quiet: true, ..Flags::default() };
    let sealed = a.seal(Lane::Control, quiet, [&full].into_iter());
    assert_eq!(b.open(&sealed).unwrap().frames, std::slice::from_ref(&full));
    let sealed = a.seal(Lane::Control, Flags::default(), [&full].into_iter());
    assert_eq!((sealed.len(), b.open(&sealed).unwrap().frames), (MOST_BYTES, vec![full]));
}

#[test]
fn cut_altered_reflected_and_random_packets_change_nothing() {
    let ((mut a, mut b), mut rng) = (pair(), Rng::new(2));
    let sealed = seal(&mut a);
    assert_eq!(a.open(&sealed), Err(Dropped::Unsound));
    for length in 0..sealed.len() {
        assert_eq!(b.open(&sealed[..length]), Err(Dropped::Unsound));
    }
    for bit in 0..8 * sealed.len() {
        let mut altered = sealed.to_vec();
        altered[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(b.open(&altered), Err(Dropped::Unsound));
    }
    for _ in 0..20_000 {
        let mut forged = vec![0; rng.below(1400) as usize];
        rng.fill(&mut forged);
        let kept = forged.len().min(rng.below(20) as usize);
        forged[..kept].copy_from_slice(&sealed[..kept]);
        assert_eq!(b.open(&forged), Err(Dropped::Unsound));
    }
    assert!(b.open(&sealed).unwrap().is_next);
    assert_eq!(a.open(&seal(&mut b)).unwrap().receipt.end, 1);
}

#[test]
fn keys_are_bound_to_the_fabric_and_to_both_admissions() {
    let authority = Authority::generate().unwrap();
    let [a, b, restarted] = [(); 3].map(|()| start(&authority));
    let (from, to) = (party(0, a.card()), party(1, b.card()));
    let sealed = seal(&mut Session::new(&a, FABRIC, from, to).unwrap());
    let opens = |keyring, fabric, from, to| {
        Session::new(keyring, fabric, to, from).is_some_and(|mut it| it.open(&sealed).is_ok())
    };
    assert!(opens(&b, FABRIC, from, to));
    assert!(!opens(&b, FabricId(2), from, to));
    assert!(!opens(&restarted, FABRIC, from, to));
    assert!(!opens(&restarted, FABRIC, from, party(1, restarted.card())));
    let changes: [fn(&mut Party); 3] =
        [|it| it.peer.0 += 2, |it| it.incarnation.0 += 1, |it| it.admitted.0 += 1];
    for change in changes {
        let (mut other_from, mut other_to) = (from, to);
        change(&mut other_from);
        change(&mut other_to);
        assert!(!opens(&b, FABRIC, other_from, to) && !opens(&b, FABRIC, from, other_to));
    }
    let weak = Card { key: [0; 32], ..b.card().clone() };
    assert!(Session::new(&a, FABRIC, from, party(1, &weak)).is_none());
}

#[test]
fn a_host_that_missed_a_rotation_has_no_key_though_the_view_lists_its_card() {
    let mut authority = Authority::generate().unwrap();
    let old = start(&authority);
    authority.begin_rotation().unwrap();
    let [both, also_both] = [(); 2].map(|()| start(&authority));
    authority.finish_rotation().unwrap();
    let new = start(&authority);
    for other in [&old, &also_both, &new] {
        let (mut a, mut b) = sessions(&both, other).unwrap();
        assert!(b.open(&seal(&mut a)).is_ok());
    }
    assert!(sessions(&old, &new).is_none());

    // Its card may name the new era, but it lacks that secret.
    let claimed = Card { eras: new.card().eras.clone(), ..old.card().clone() };
    let disguised = Card { eras: old.card().eras.clone(), ..new.card().clone() };
    let honest = Session::new(&new, FABRIC, party(1, new.card()), party(0, &claimed));
    let liar = Session::new(&old, FABRIC, party(0, old.card()), party(1, &disguised));
    assert_eq!(honest.unwrap().open(&seal(&mut liar.unwrap())), Err(Dropped::Unsound));
}

#[test]
fn a_process_that_was_rolled_back_finds_out() {
    let (mut a, mut b) = pair();
    let mut earlier = a.clone();
    b.open(&seal(&mut a)).unwrap();
    let answer = seal(&mut b);
    assert_eq!(earlier.open(&answer), Err(Dropped::RolledBack));
    assert_eq!(b.open(&seal(&mut earlier)), Err(Dropped::Repeated));
}

fn client(authority: &Authority, access: Access) -> ClientKeyring {
    ClientKeyring::draw(&authority.client(access), ClientId(1)).unwrap()
}

fn visit(client: &ClientKeyring, pass: Pass, host: &ProcessKeyring) -> Session {
    Session::visit(client, FABRIC, &Visit::new(5, 1000, pass), party(1, host.card())).unwrap()
}

/// The host's end of the visit that `packet` begins, if it takes that.
fn admit(host: &ProcessKeyring, packet: &[u8]) -> Option<Session> {
    let mut session = Session::host(host, FABRIC, &Visit::read(packet)?, party(1, host.card()))?;
    session.open(packet).ok().map(|_| session)
}

#[test]
fn a_visit_begins_only_at_its_member_and_only_with_its_whole_packet() {
    let authority = Authority::generate().unwrap();
    let (host, client) = (start(&authority), client(&authority, Access::Write));
    let mut session = visit(&client, *client.pass(), &host);
    let sealed = seal(&mut session);
    assert!(admit(&start(&authority), &sealed).is_none());
    assert_eq!(session.open(&sealed), Err(Dropped::Unsound));
    assert!((0..sealed.len()).all(|length| admit(&host, &sealed[..length]).is_none()));
    for bit in 0..8 * sealed.len() {
        let mut altered = sealed.to_vec();
        altered[bit / 8] ^= 1 << (bit % 8);
        assert!(admit(&host, &altered).is_none(), "bit {bit}");
    }
    let mut hosted = admit(&host, &sealed).unwrap();
    assert_eq!(session.open(&seal(&mut hosted)).unwrap().frames, [frame()]);
    let later = seal(&mut session);
    assert!(Visit::read(&later).is_none() && hosted.open(&later).is_ok());
}

#[test]
fn a_pass_has_the_access_of_the_token_that_signed_it() {
    let authority = Authority::generate().unwrap();
    let host = start(&authority);
    for access in [Access::Read, Access::Write, Access::Admin] {
        assert_eq!(host.access(&client(&authority, access).pass().token), Some(access));
    }
    // Like a removed peer, this one has every secret but the one that signs, and has seen a pass.
    let [forger, seen] = [(); 2].map(|()| client(&authority, Access::Admin));
    let forged = Pass { key: forger.pass().key, ..*seen.pass() };
    assert!(admit(&host, &seal(&mut visit(&forger, forged, &host))).is_none());
    assert!(admit(&host, &seal(&mut visit(&forger, *seen.pass(), &host))).is_none());
}

#[test]
fn a_pass_ends_with_its_token_and_is_useless_to_a_host_that_missed_the_rotation() {
    let mut authority = Authority::generate().unwrap();
    let (old_host, old) = (start(&authority), client(&authority, Access::Read));
    authority.begin_rotation().unwrap();
    let (host, new) = (start(&authority), client(&authority, Access::Read));
    let takes =
        |host, it: &ClientKeyring| admit(host, &seal(&mut visit(it, *it.pass(), host))).is_some();
    assert!(takes(&host, &old) && takes(&host, &new) && !takes(&old_host, &new));
    authority.finish_rotation().unwrap();
    host.renew(&authority.issue("p").unwrap());
    assert!(!takes(&host, &old) && takes(&host, &new));
    assert_eq!(host.access(&old.pass().token), None);
}
