//! A view is confirmed only by a majority that answered after the question, and has not voted on.

use crate::fabric::Fabric;
use selvedge_detector::{Detector, DetectorMessage, Tuning};
use selvedge_testkit::ms;
use selvedge_types::net::{Frame, Sender};
use selvedge_types::{Bytes, Cx, Incarnation, Outputs, PeerId, Probe, Rng, Time, ViewVersion};
use selvedge_view::{Cause, Edit};

/// One that pings directly, and one that goes through delegates.
const SHAPES: [&[usize]; 2] = [&[2, 2, 1], &[30, 30, 30]];

/// Has every peer ask, and says how many were confirmed within `millis`.
fn confirmed(fabric: &mut Fabric, peers: &[usize], millis: u64) -> usize {
    fabric.confirm_times.clear();
    for &peer in peers {
        fabric.nodes[peer].unconfirmed.clear();
        fabric.confirm(peer, ms(0));
    }
    fabric.run(ms(millis));
    fabric.confirm_times.len()
}

fn vote(fabric: &mut Fabric, voters: &[usize]) {
    let next = ViewVersion(fabric.view.version().0 + 1);
    voters.iter().for_each(|&peer| fabric.nodes[peer].detector.on_vote(next));
}

#[test]
fn a_side_that_was_just_cut_off_confirms_nothing_though_its_proofs_hold() {
    for shape in SHAPES {
        let mut fabric = Fabric::new(shape, 1);
        let side = fabric.site(0);
        assert_eq!(confirmed(&mut fabric, &side, 1000), side.len());
        fabric.net.isolate(&side, true, true);
        assert!(side.iter().all(|&peer| fabric.has_majority(peer)));
        assert_eq!(confirmed(&mut fabric, &side, 3000), 0);
    }
}

#[test]
fn delegates_whose_clocks_stood_still_confirm_nothing_from_before() {
    for seed in 0..20 {
        let mut fabric = Fabric::new(SHAPES[1], seed);
        let (all, side) = (fabric.some(100), fabric.site(0));
        confirmed(&mut fabric, &all, 100 + 20 * seed);
        all.iter().for_each(|&peer| fabric.net.pause(peer, ms(10_000)));
        fabric.run(ms(10_000));
        all.iter().for_each(|&peer| fabric.set_back(peer, ms(10_000)));
        fabric.net.isolate(&side, true, true);
        fabric.nodes.iter_mut().for_each(|node| node.unconfirmed.clear());
        fabric.run(ms(1));
        assert_eq!(confirmed(&mut fabric, &side, 3000), 0, "seed {seed}");
    }
}

#[test]
fn votes_of_a_majority_hold_a_confirmation_back_until_their_view_comes() {
    for shape in SHAPES {
        let mut fabric = Fabric::new(shape, 2);
        let (side, voters) = (fabric.site(0), [fabric.site(1), fabric.site(2)].concat());
        vote(&mut fabric, &voters);
        for _ in 0..3 {
            assert_eq!(confirmed(&mut fabric, &side, 1500), 0);
        }
        assert!(fabric.undecided > 0, "someone must ask for the decision");
        let peer = PeerId(voters[0] as u32);
        fabric.propose(Edit::Down { peer, incarnation: Incarnation(1), cause: Cause::Silent });
        assert_eq!(confirmed(&mut fabric, &side, 2000), side.len());
    }
}

#[test]
fn votes_of_a_minority_hold_nothing_back() {
    for shape in SHAPES {
        let mut fabric = Fabric::new(shape, 3);
        let (side, voters) = (fabric.site(0), fabric.site(1));
        vote(&mut fabric, &voters);
        assert_eq!(confirmed(&mut fabric, &side, 1000), side.len());
    }
}

/// A delegate that was frozen reports a count of any age as a moment old.
#[test]
fn a_count_that_began_before_its_question_confirms_nothing_however_young() {
    let view = Fabric::new(SHAPES[1], 1).view;
    for lead in [ms(0), ms(1)] {
        let (mut detector, mut rng) = (Detector::new(Tuning::default()), Rng::new(1));
        let mut at = |millis, input: &dyn Fn(&mut Detector, &mut Cx)| {
            let (now, mut out, probe) =
                (Time(0) + ms(millis), Outputs::default(), Probe::default());
            let (sender, rng) = (Sender::default(), &mut rng);
            input(
                &mut detector,
                &mut Cx { now, wall_ms: millis, sender, rng, probe: &probe, out: &mut out },
            );
            Vec::<DetectorMessage>::from_iter(
                out.sends.iter().map(|it| it.frame.open().unwrap().message().unwrap()),
            )
        };
        let give = |detector: &mut Detector, cx: &mut Cx, message: DetectorMessage| {
            let sender =
                Sender { peer: Some(PeerId(1)), view: view.version(), ..Sender::default() };
            let frame = Frame::new(sender, &message, Bytes::new());
            detector
                .on_frame(cx, view.endpoint(PeerId(1)).unwrap(), frame.open().unwrap())
                .unwrap();
        };
        let question = DetectorMessage::Confirm(postcard::from_bytes(&[0; 8]).unwrap());
        at(1000, &|detector, cx| detector.on_view(cx, view.clone(), Some(PeerId(0))));
        at(1000, &|detector, cx| give(detector, cx, question.clone()));
        let stamp = at(1010, &Detector::flush).into_iter().find_map(|message| match message {
            DetectorMessage::Count { stamp, .. } => Some(stamp),
            _ => None,
        });
        let (peers, newest) = (view.members().map(|(peer, _)| peer).collect(), view.version());
        let count =
            DetectorMessage::Counted { stamp: stamp.unwrap(), lead, peers, newest, ahead: vec![] };
        let sent = at(1020, &|detector, cx| give(detector, cx, count.clone()));
        assert_eq!(
            sent.iter().any(|it| matches!(it, DetectorMessage::Confirmed { .. })),
            lead.is_zero()
        );
    }
}

#[test]
fn votes_for_another_roster_end_the_proofs_of_this_one_and_convict_nobody() {
    for shape in SHAPES {
        let mut fabric = Fabric::new(shape, 4);
        let (all, voters) = (fabric.some(100), [fabric.site(1), fabric.site(2)].concat());
        vote(&mut fabric, &voters);
        let now = fabric.net.now();
        voters.iter().for_each(|&peer| fabric.nodes[peer].detector.on_roster_vote(now));
        fabric.run(ms(3000));
        assert!(all.iter().all(|&peer| !fabric.has_majority(peer)));
        assert!(fabric.undecided > 0, "someone must ask for the decision");
        fabric.run(ms(10_000));
        assert_eq!(fabric.view.up_count(), all.len());
        let peer = PeerId(voters[0] as u32);
        fabric.propose(Edit::Stalled { peer, incarnation: Incarnation(1), stalled: true });
        fabric.run(ms(3000));
        assert!(all.iter().all(|&peer| fabric.has_majority(peer)));
    }
}

#[test]
fn a_delegate_that_refuses_the_dial_is_not_waited_for() {
    for victim in 1..6 {
        let mut fabric = Fabric::new(SHAPES[1], 1);
        let site = fabric.site(0);
        fabric.kill(site[victim]);
        assert_eq!(confirmed(&mut fabric, &site[..1], 700), 1, "{victim}");
    }
}

#[test]
fn a_question_that_a_starved_peer_put_in_vain_is_repeated_as_its_lag_wears_off() {
    let (view, me) = (Fabric::new(SHAPES[1], 1).view, PeerId(7));
    let (mut detector, mut rng) = (Detector::new(Tuning::default()), Rng::new(1));
    [900, 1000].into_iter().for_each(|at| detector.on_timer(Time(0) + ms(at), ms(400)));
    let mut questions = Vec::new();
    for millis in (1000..8000).step_by(5) {
        let (now, mut out, probe) = (Time(0) + ms(millis), Outputs::default(), Probe::default());
        let (sender, rng) = (Sender::default(), &mut rng);
        let cx = &mut Cx { now, wall_ms: millis, sender, rng, probe: &probe, out: &mut out };
        match millis {
            1000 => detector.on_view(cx, view.clone(), Some(me)),
            1100 => detector.want_contact(cx),
            _ => {}
        }
        detector.flush(cx);
        for send in std::mem::take(&mut cx.out.sends) {
            match send.frame.open().unwrap().message().unwrap() {
                DetectorMessage::Reach(_) => questions.push(millis),
                DetectorMessage::Prove { stamp, .. } => {
                    let roster = postcard::from_bytes(&[view.roster_len() as u8, 0]).unwrap();
                    let proof = DetectorMessage::Proven { stamp, lead: ms(0), roster };
                    let sender = Sender { peer: view.peer_at(send.to), ..sender };
                    let frame = Frame::new(sender, &proof, Bytes::new());
                    detector.on_frame(cx, send.to, frame.open().unwrap()).unwrap();
                }
                _ => {}
            }
        }
    }
    assert!(matches!(questions[..], [1100, 3000..7000, ..]), "{questions:?}");
    assert!(detector.timeout_slack() < ms(800), "all its work was early, so no timer has fired");
}
