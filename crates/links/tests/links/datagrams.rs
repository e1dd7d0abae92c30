//! Sessions under the real cipher: only what the other end sealed is taken, and only once.

use selvedge_links::{Authority, ProcessKeyring};
use selvedge_net::datagram::{Dropped, Flags, Keyring, MOST_BYTES, Party, ROOM, Session};
use selvedge_types::net::{Card, Frame, Lane};
use selvedge_types::{Bytes, FabricId, Incarnation, PeerId, Rng, ViewVersion};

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
