//! Three holders of the same slots learn and fetch from each other over a lossy network.

#[path = "repair/spinning.rs"]
mod spinning;

use selvedge_chunks::{
    Chunks, Comparison, Notice, Presence, RangeDigest, RepairMessage, Span, Tuning, Wanted,
};
use selvedge_store::testing::Bench;
use selvedge_types::net::{Endpoint, Frame, Outgoing, Sender};
use selvedge_types::operation::Order;
use selvedge_types::{
    Bytes, Duration, FabricId, Hash, Incarnation, PeerId, PinId, Pins, Rng, SlotId, Time,
    TrustLevel,
};
use selvedge_view::{Applicant, Cause, Edit, Founding, Grace, RULES, View};
use std::{collections::VecDeque, ops::Range, sync::Arc};

const SECOND: Duration = Duration::from_secs(1);

fn chunk(number: u64) -> (Hash, Bytes) {
    let body = number.to_le_bytes().repeat(8);
    (Hash::of(&body), body.into())
}

struct Node {
    bench: Bench,
    chunks: Chunks,
    notices: Vec<Notice>,
}

struct Net {
    nodes: Vec<Node>,
    view: Arc<View>,
    tuning: Tuning,
    rng: Rng,
    now: Time,
    /// One frame in this many is lost.
    loss: Option<u64>,
    silent: Option<usize>,
    /// Whose frames take a second longer, and those that are on their way.
    slow: Option<usize>,
    delayed: VecDeque<(Time, usize, Outgoing)>,
    /// How long frames lie on their receivers' machines.
    unread: Duration,
    /// Who has taken whose address.
    moved: Option<(usize, usize)>,
    /// The size of every frame's head, and of every body.
    head_bytes: usize,
    body_bytes: usize,
}

impl Net {
    fn new(seed: u64, slots: u32, tuning: Tuning) -> Net {
        let applicant = |number: u16| Applicant {
            name: format!("p{number}").into(),
            site: format!("s{number}").into(),
            address: ([127, 0, 0, 1], 1 + number).into(),
            weight: 1,
            kinds: Vec::new(),
        };
        let (members, grace) = ((0..3).map(applicant).collect(), Grace::default());
        let founding =
            Founding { fabric: FabricId(1), slots, members, declared: Vec::new(), grace };
        let admit = |number| Edit::Admit {
            applicant: applicant(number).into(),
            incarnation: Incarnation(1),
            predecessor: None,
            trust_level: TrustLevel::Trusted,
            rules: RULES,
        };
        let view = View::found(founding).unwrap().prepare((0..3).map(admit).collect()).1.into();
        let node = |number| {
            let mut bench = Bench::new(seed * 3 + number);
            let chunks = Chunks::open(&mut bench.cx(), slots, tuning.clone());
            Node { bench, chunks, notices: Vec::new() }
        };
        let (nodes, rng, now) = ((0..3).map(node).collect(), Rng::new(seed), Time(0));
        let (loss, silent, slow, delayed, head_bytes, body_bytes) = Default::default();
        let mut net = Net {
            nodes,
            view,
            tuning,
            rng,
            now,
            loss,
            silent,
            slow,
            delayed,
            unread: Duration::ZERO,
            moved: None,
            head_bytes,
            body_bytes,
        };
        (0..3).for_each(|at| net.adopt(at));
        net.run(SECOND);
        net
    }

    fn adopt(&mut self, at: usize) {
        let Node { bench, chunks, .. } = &mut self.nodes[at];
        bench.sender.peer = Some(PeerId(at as u32));
        chunks.on_view(&mut bench.cx(), self.view.clone(), Some(PeerId(at as u32)));
    }

    fn edit(&mut self, edit: Edit) {
        self.view = self.view.prepare(vec![edit]).1.into();
    }

    fn restart(&mut self, at: usize) {
        let Node { bench, chunks, .. } = &mut self.nodes[at];
        bench.crash();
        *chunks = Chunks::open(&mut bench.cx(), self.view.slot_count(), self.tuning.clone());
        self.adopt(at);
    }

    /// Each hop takes 10 ms.
    fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            let mut frames = Vec::new();
            for (at, Node { bench, chunks, notices }) in self.nodes.iter_mut().enumerate() {
                chunks.flush(&mut bench.cx());
                while let Some(done) = bench.step() {
                    chunks.on_disk(&mut bench.cx(), done);
                    chunks.flush(&mut bench.cx());
                }
                assert!(chunks.deadline() > self.now, "the deadline does not advance");
                notices.extend(std::iter::from_fn(|| chunks.poll()));
                frames.extend(bench.out.sends.drain(..).map(|send| (at, send)));
            }
            let slow = frames.extract_if(.., |(from, _)| Some(*from) == self.slow);
            self.delayed.extend(slow.map(|(from, send)| (self.now + SECOND, from, send)));
            while let Some((_, from, send)) = self.delayed.pop_front_if(|it| it.0 <= self.now) {
                frames.push((from, send));
            }
            let next = self.nodes.iter().map(|node| node.chunks.deadline()).fold(end, Time::min);
            let next = self.delayed.front().map_or(next, |it| next.min(it.0));
            self.now = if frames.is_empty() { next } else { self.now + SECOND / 100 + self.unread };
            self.nodes.iter_mut().for_each(|node| node.bench.now = self.now);
            for (from, Outgoing { to, frame, .. }) in frames {
                self.head_bytes += frame.head.len();
                self.body_bytes += frame.body.len();
                let to = self.view.peer_at(to).unwrap().0 as usize;
                let to = self.moved.filter(|it| it.1 == to).map_or(to, |it| it.0);
                let lost = self.loss.is_some_and(|loss| self.rng.one_in(loss));
                if !lost && self.silent != Some(from) {
                    self.deliver(from, to, &frame);
                }
            }
        }
    }

    fn deliver(&mut self, from: usize, to: usize, frame: &Frame) -> bool {
        let from = self.moved.filter(|it| it.0 == from).map_or(from, |it| it.1);
        let from: Endpoint = self.view.endpoint(PeerId(from as u32)).unwrap();
        let Node { bench, chunks, .. } = &mut self.nodes[to];
        chunks.strain_mut().on_frame(self.now, self.unread);
        let take = |envelope| chunks.on_frame(&mut bench.cx(), from, envelope, frame.body.clone());
        frame.open().and_then(take).is_ok()
    }

    fn put(&mut self, at: usize, numbers: impl IntoIterator<Item = u64>) {
        for (name, body) in numbers.into_iter().map(chunk) {
            let Node { bench, chunks, .. } = &mut self.nodes[at];
            chunks.put(&mut bench.cx(), name, PinId::PERMANENT, body, 0).unwrap();
        }
        self.run(SECOND / 100);
    }

    /// Learns every slot, and says whether that worked.
    fn learn(&mut self, at: usize, source: u32) -> bool {
        let mut slots = (0..self.view.slot_count()).map(SlotId).collect();
        self.learn_rest(at, source, &mut slots)
    }

    /// Learns `slots`, leaves in it those that failed, and says whether none did.
    fn learn_rest(&mut self, at: usize, source: u32, slots: &mut Vec<SlotId>) -> bool {
        let Node { bench, chunks, notices } = &mut self.nodes[at];
        notices.clear();
        for &slot in slots.iter() {
            let epoch = self.view.slot(slot).epoch;
            chunks.learn(&mut bench.cx(), slot, PeerId(source), (epoch, 0), slot.0.into());
        }
        for _ in 0..10_000 {
            self.run(SECOND / 100);
            let ended = self.nodes[at].notices.iter().filter_map(|notice| match notice {
                Notice::Learned { ticket, ok } => Some((SlotId(*ticket as u32), *ok)),
                _ => None,
            });
            let ended: Vec<_> = ended.collect();
            if ended.len() == slots.len() {
                *slots = ended.iter().filter(|(_, ok)| !ok).map(|(slot, _)| *slot).collect();
                return slots.is_empty();
            }
        }
        panic!("a learn never ended");
    }

    fn count(&self, at: usize, numbers: Range<u64>, presence: Presence) -> usize {
        let Node { chunks, bench, .. } = &self.nodes[at];
        let all = chunks.store().inspect(Span::ALL, &|op| bench.disk.peek(op)).unwrap();
        let find = |name| {
            all.binary_search_by_key(&name, |it| it.0).map_or(Presence::Absent, |at| all[at].1)
        };
        numbers.filter(|&number| find(chunk(number).0) == presence).count()
    }

    fn rot(&mut self, at: usize, number: u64) {
        let (disk, body) = (&mut self.nodes[at].bench.disk, chunk(number).1);
        let (name, offset) = (disk.files())
            .find_map(|(name, bytes)| {
                Some((name.clone(), bytes.windows(64).position(|b| body == b)?))
            })
            .unwrap();
        disk.flip(&name, offset + 32);
    }

    fn recheck(&mut self, at: usize, number: u64) {
        let Node { bench, chunks, .. } = &mut self.nodes[at];
        chunks.recheck(&mut bench.cx(), chunk(number).0);
    }
}

#[test]
fn holders_end_up_with_every_chunk_despite_loss_and_restarts() {
    for seed in 0..60 {
        let mut rng = Rng::new(seed);
        let mut net = Net::new(seed, rng.pick(&[1, 5, 300]), Tuning::draw(&mut rng));
        let count = rng.pick(&[3, 100, 1500]);
        for at in 0..3 {
            let share = rng.pick(&[1, 2, 50]);
            net.put(at, (0..count).filter(|number| number % 3 == at as u64 || !rng.one_in(share)));
        }
        net.loss = Some(20);
        for (at, source) in [(0, 1), (0, 2), (1, 0), (2, 0)] {
            // Only the slots that failed are tried again, as anti-entropy does.
            let mut slots = (0..net.view.slot_count()).map(SlotId).collect();
            assert!((0..20).any(|_| net.learn_rest(at, source, &mut slots)), "seed {seed}");
            net.restart(at);
            net.run(SECOND / 100);
            while !net.nodes[at].chunks.store().is_open() {
                net.run(SECOND / 100);
            }
        }
        for at in 0..3 {
            assert_eq!(net.count(at, 0..count, Presence::Absent), 0, "seed {seed}");
        }
        net.run(120 * SECOND);
        for at in 0..3 {
            assert_eq!(net.count(at, 0..count, Presence::Held), count as usize, "seed {seed}");
            let (mine, first) = (&net.nodes[at].chunks, &net.nodes[0].chunks);
            let mut slots = (0..net.view.slot_count()).map(SlotId);
            assert!(
                slots.all(|slot| mine.is_filled(slot) && mine.summary(slot) == first.summary(slot))
            );
        }
    }
}

#[test]
fn the_cost_of_learning_follows_the_difference() {
    let mut net = Net::new(1, 2, Tuning::default());
    net.put(0, 0..40_000);
    net.put(1, 0..40_000);
    let mut next = 40_000;
    for missed in [0, 1, 10, 100] {
        net.put(0, next..next + missed);
        next += missed;
        net.head_bytes = 0;
        assert!(net.learn(1, 0));
        assert!(net.head_bytes < 200 + 2000 * missed as usize, "{missed}: {}", net.head_bytes);
        net.run(5 * SECOND);
        assert_eq!(net.count(1, 0..next, Presence::Held), next as usize);
    }
    assert_eq!(net.body_bytes, 111 * 64);
    assert!(net.learn(2, 0));
    assert_eq!(net.count(2, 0..next, Presence::Absent), 0);
}

#[test]
fn learning_needs_both_ends_in_the_epoch() {
    let mut net = Net::new(1, 2, Tuning::default());
    net.put(0, 0..10);
    let old = net.view.clone();
    net.edit(Edit::Down { peer: PeerId(2), incarnation: Incarnation(1), cause: Cause::Silent });
    net.adopt(1);
    assert!(!net.learn(1, 0), "the source is behind");
    assert!(!net.learn(0, 1), "the learner is behind");
    let new = std::mem::replace(&mut net.view, old);
    assert!(!net.learn(0, 1), "the source is ahead");
    net.view = new;
    net.adopt(0);
    net.silent = Some(0);
    assert!(!net.learn(1, 0), "the source is silent");
    net.silent = None;
    assert!(net.learn(1, 0));
}

#[test]
fn a_holder_at_anothers_address_does_not_answer_for_it() {
    let mut net = Net::new(1, 1, Tuning::default());
    net.put(2, 0..10);
    (net.moved, net.silent) = (Some((1, 2)), Some(2));
    assert!(!net.learn(0, 2));
}

#[test]
fn rot_is_mended_even_when_the_first_source_is_rotten_too() {
    for seed in 0..10 {
        let mut net = Net::new(seed, 1, Tuning::default());
        (0..3).for_each(|at| net.put(at, 0..5));
        net.rot(0, 3);
        net.rot(1, 3);
        net.run(70 * SECOND);
        assert!(net.nodes[0].notices.contains(&Notice::Filled(SlotId(0))));
        for Node { bench, chunks, .. } in &mut net.nodes {
            chunks.read(&mut bench.cx(), chunk(3).0, 9);
        }
        net.run(SECOND);
        let read = Notice::Read { ticket: 9, bytes: Some(chunk(3).1) };
        assert!(net.nodes.iter().all(|node| node.notices.contains(&read)));
    }
}

#[test]
fn a_want_is_dropped_only_when_every_member_says_that_it_has_no_body() {
    let mut net = Net::new(1, 1, Tuning::default());
    net.put(0, 0..2);
    net.rot(0, 1);
    net.recheck(0, 1);
    net.silent = Some(2);
    net.run(30 * SECOND);
    assert_eq!(net.count(0, 1..2, Presence::Wanted), 1, "a member is silent");
    let (peer, incarnation) = (PeerId(2), Incarnation(1));
    net.edit(Edit::Down { peer, incarnation, cause: Cause::Silent });
    (0..3).for_each(|at| net.adopt(at));
    net.run(30 * SECOND);
    assert!(!net.nodes[0].chunks.is_filled(SlotId(0)), "a member is down");
    net.silent = None;
    net.edit(Edit::Up { peer, incarnation });
    (0..3).for_each(|at| net.adopt(at));
    net.run(30 * SECOND);
    assert_eq!(net.count(0, 1..2, Presence::Wanted), 1, "no view lists the loss");
    let Some(Notice::Sightings(sightings)) = net.nodes[0].notices.pop() else { panic!() };
    net.edit(Edit::Sightings { peer: PeerId(0), sightings });
    (0..3).for_each(|at| net.adopt(at));
    net.run(SECOND);
    assert!(net.view.may_have_lost(&chunk(1).0));
    assert_eq!(net.count(0, 1..2, Presence::Absent), 1);
}

#[test]
fn a_holder_that_may_have_lost_a_body_waits_for_one_that_is_being_replaced() {
    for is_intact in [false, true] {
        let mut net = Net::new(1, 1, Tuning::default());
        net.put(2, 0..1);
        net.rot(2, 0);
        net.silent = Some(1);
        assert!(net.learn(0, 2));
        net.silent = Some(2);
        assert!(net.learn(1, 0));
        net.edit(Edit::Down { peer: PeerId(2), incarnation: Incarnation(1), cause: Cause::Silent });
        let next = [PeerId(0), PeerId(1)].into_iter().collect();
        net.edit(Edit::StartMove { slot: SlotId(0), next });
        net.nodes[1].chunks.mark_intact(SlotId(0));
        if is_intact {
            net.nodes[0].chunks.mark_intact(SlotId(0));
        }
        (0..2).for_each(|at| net.adopt(at));
        net.run(60 * SECOND);
        let presence = if is_intact { Presence::Absent } else { Presence::Wanted };
        assert_eq!((net.count(0, 0..1, presence), net.count(1, 0..1, presence)), (1, 1));
        assert_eq!(net.nodes[0].chunks.waits_for(SlotId(0)).len(), usize::from(!is_intact));
    }
}

#[test]
fn rot_makes_a_holder_unsure_of_that_chunk_alone() {
    let mut net = Net::new(1, 1, Tuning::default());
    net.put(0, 1..2);
    net.put(2, 0..1);
    net.rot(2, 0);
    net.silent = Some(1);
    (0..2).for_each(|at| net.nodes[at].chunks.mark_intact(SlotId(0)));
    assert!(net.learn(0, 2));
    net.edit(Edit::Down { peer: PeerId(2), incarnation: Incarnation(1), cause: Cause::Silent });
    let next = [PeerId(0), PeerId(1)].into_iter().collect();
    net.edit(Edit::StartMove { slot: SlotId(0), next });
    net.rot(0, 1);
    net.recheck(0, 1);
    net.silent = Some(2);
    (0..2).for_each(|at| net.adopt(at));
    net.run(60 * SECOND);
    assert_eq!(net.count(0, 0..1, Presence::Absent), 1);
    assert_eq!(net.count(0, 1..2, Presence::Wanted), 1);
    assert_eq!(net.nodes[0].chunks.waits_for(SlotId(0)), [PeerId(2)]);
}

#[test]
fn a_full_holder_does_not_go_on_naming_a_disk_that_can_be_read_again() {
    let mut net = Net::new(1, 1, Tuning::default());
    net.put(2, 0..1);
    net.nodes[2].bench.disk.failing_reads = u32::MAX;
    assert!(net.learn(0, 2));
    net.run(10 * SECOND);
    assert_eq!(net.nodes[0].chunks.waits_for(SlotId(0)), [PeerId(2)]);
    let full =
        selvedge_store::Space { for_repair: 0, is_short: true, ..selvedge_store::Space::AMPLE };
    net.nodes[0].chunks.store_mut().set_space(full);
    net.nodes[2].bench.disk.failing_reads = 0;
    net.run(60 * SECOND);
    assert_eq!(net.nodes[0].chunks.waits_for(SlotId(0)), []);
}

#[test]
fn a_slow_source_does_not_set_the_pace_of_a_refill() {
    let mut net = Net::new(1, 1, Tuning::default());
    (0..2).for_each(|at| net.put(at, 0..5000));
    net.slow = Some(1);
    assert!(net.learn(2, 0));
    net.run(10 * SECOND);
    let left = net.count(2, 0..5000, Presence::Wanted);
    assert!(left <= 128, "{left} are left, which is over half of a window");
}

#[test]
fn mangled_messages_never_panic() {
    let mut net = Net::new(1, 3, Tuning::default());
    net.put(0, 0..200);
    let (name, summary) = (chunk(1).0, net.nodes[0].chunks.summary(SlotId(0)));
    let (mut rng, mut understood) = (Rng::new(1), 0);
    for _ in 0..10_000 {
        // A question that is really out lets a mangled answer get past the first check.
        let Node { bench, chunks, .. } = &mut net.nodes[0];
        let epoch = net.view.slot(SlotId(0)).epoch;
        chunks.learn(&mut bench.cx(), SlotId(0), PeerId(1), (epoch, 0), 0);
        chunks.flush(&mut bench.cx());
        let asked =
            bench.out.sends.drain(..).find_map(|send| match send.frame.open().ok()?.message() {
                Ok(RepairMessage::Compare { round, digests }) => Some((round, digests.len())),
                _ => None,
            });
        let (round, count) = asked.unwrap_or_default();
        let [first, last] = [0; 2].map(|_| rng.pick(&[0, 1, 1 << 63, u64::MAX]));
        let (slot, span) = (SlotId(rng.pick(&[0, 2, 3, u32::MAX])), Some(Span { first, last }));
        let parts = Comparison::Parts(vec![summary; rng.pick(&[0, 1, 16])]);
        let comparison = rng.pick(&[
            parts,
            Comparison::Names(
                [name, Hash([7; 32])].map(|it| (it, Pins::Permanent)).into(),
                vec![9, 0],
            ),
            Comparison::Level,
        ]);
        let message = rng.pick(&[
            RepairMessage::Compare {
                round,
                digests: vec![RangeDigest { slot, epoch, name_losses: 0, span, summary }],
            },
            RepairMessage::Compared { round, comparisons: vec![comparison; count] },
            RepairMessage::Fetch {
                parts: vec![Wanted { name, offset: 1, most: 7, listed: None, is_lone: false }; 3],
                is_pressing: false,
            },
            RepairMessage::Body { name, offset: 1, total: 9, held_us: 5 },
            RepairMessage::Unserved(vec![name]),
            RepairMessage::Rotten(name),
        ]);
        let mut head = Frame::new(Sender::default(), &message, Bytes::new()).head.to_vec();
        for _ in 0..rng.below(3) {
            let at = rng.below(head.len() as u64) as usize;
            head[at] = rng.u64() as u8;
        }
        understood += u32::from(net.deliver(1, 0, &Frame { head: head.into(), body: "x".into() }));
        net.run(SECOND / 20);
    }
    assert!(understood > 5000);
    assert_eq!(net.count(0, 0..200, Presence::Held), 200);
}

#[test]
fn names_that_reach_the_disk_after_their_slot_has_left_are_leftovers() {
    for (seat, after) in [(1, Presence::Held), (3, Presence::Wanted)] {
        let mut net = Net::new(1, 1, Tuning::default());
        net.put(0, 0..3);
        let Node { bench, chunks, .. } = &mut net.nodes[1];
        chunks.learn(&mut bench.cx(), SlotId(0), PeerId(0), (net.view.slot(SlotId(0)).epoch, 0), 0);
        net.run(SECOND / 50);
        let Node { bench, chunks, .. } = &mut net.nodes[1];
        assert!(!chunks.is_idle(), "the names are being written");
        // Peer 3 holds nothing. Peer 1 stands for one that got the slot back at once.
        chunks.on_view(&mut bench.cx(), net.view.clone(), Some(PeerId(seat)));
        chunks.leave_slot(SlotId(0));
        net.run(5 * SECOND);
        assert_eq!(net.nodes[1].notices.contains(&Notice::Leftover(SlotId(0))), seat == 3);
        assert_eq!(net.count(1, 0..3, after), 3);
    }
}

/// All three have the chunk under one pin, and two acknowledge a second. One of those is wiped and
/// catches up from the third, whose names match. Then the other is lost, and the first pin dropped.
#[test]
fn a_pin_is_copied_where_only_it_differs() {
    let mut net = Net::new(1, 4, Tuning::default());
    for name in ["first", "second"] {
        net.edit(Edit::Order(Order::CreatePin { name: name.into(), fence: None }));
    }
    let ((name, body), [a, b, c]) = (chunk(1), [0, 1, 2]);
    for (at, pin) in [(a, 1), (b, 1), (c, 1), (a, 2), (b, 2)] {
        net.adopt(at);
        let Node { bench, chunks, .. } = &mut net.nodes[at];
        chunks.put(&mut bench.cx(), name, PinId(pin), body.clone(), 0).unwrap();
        net.run(SECOND);
    }
    net.nodes[a].bench.disk = Bench::new(9).disk;
    net.restart(a);
    net.run(SECOND);
    assert!(net.learn(a, c as u32));
    net.run(SECOND);
    assert_ne!(
        net.nodes[a].chunks.summary(name.slot(4)),
        net.nodes[b].chunks.summary(name.slot(4))
    );
    let bodies = net.body_bytes;
    assert!(net.learn(a, b as u32));
    assert_eq!(net.body_bytes, bodies);

    net.silent = Some(b);
    net.edit(Edit::Order(Order::DropPin { pin: PinId(1), fence: None }));
    for at in [a, c] {
        net.adopt(at);
        for _ in 0..2 {
            let Node { bench, chunks, .. } = &mut net.nodes[at];
            bench.now = bench.now + SECOND / 200;
            chunks.store_mut().free(&mut bench.cx(), |_| true);
        }
    }
    assert!(net.nodes[a].chunks.keeps(&name, PinId(2)));
    assert_eq!(net.nodes[c].chunks.lookup(&name), Presence::Absent);
    assert!(net.learn(c, a as u32));
    net.run(10 * SECOND);
    assert!(net.nodes[c].chunks.keeps(&name, PinId(2)));
}

#[test]
fn repair_stands_still_while_a_writer_brings_what_it_searches_for() {
    let mut net = Net::new(1, 1, Tuning::default());
    net.put(0, 0..200);
    assert!(net.learn(2, 0));
    let held = |net: &Net| net.count(2, 0..200, Presence::Held);
    let (before, mut late) = (held(&net), Vec::from_iter(0..200));
    late.sort_by_key(|&number| chunk(number).0);
    late.retain(|&number| net.count(2, number..number + 1, Presence::Wanted) == 1);
    // The first are asked for already.
    for &number in &late[40..60] {
        net.put(2, [number]);
        net.run(SECOND / 4);
    }
    assert!(held(&net) < before + 70, "{} of 200, and {before} before", held(&net));
    net.run(5 * SECOND);
    assert_eq!(held(&net), 200);
}

#[test]
fn repair_goes_on_while_only_some_writes_repeat_what_it_searches_for() {
    let mut net = Net::new(1, 1, Tuning::default());
    net.put(0, 0..200);
    assert!(net.learn(2, 0));
    for round in 0..20 {
        let is_wanted = |&number: &u64| net.count(2, number..number + 1, Presence::Wanted) == 1;
        let repeat = (0..200).filter(is_wanted).max_by_key(|&number| chunk(number).0);
        net.put(2, (0..3).map(|it| 1000 + 3 * round + it).chain(repeat));
        net.run(SECOND / 4);
    }
    assert_eq!(net.count(2, 0..200, Presence::Held), 200);
}

/// The floor of a busy processor is some 500 small bodies a second, and that of a full line under 100.
#[test]
fn a_busy_processor_slows_repair_only_to_its_own_floor() {
    for is_late in [false, true] {
        let mut net = Net::new(1, 1, Tuning::default());
        (0..2).for_each(|at| net.put(at, 0..6000));
        assert!(net.learn(2, 0));
        net.unread = SECOND / 64;
        net.nodes[2].bench.sender.delay_ms = 100 * u16::from(is_late);
        for _ in 0..20 {
            net.nodes[2].chunks.strain_mut().on_request(net.now);
            net.run(SECOND);
        }
        assert_eq!(net.count(2, 0..6000, Presence::Held), 6000, "late: {is_late}");
    }
}

#[test]
fn a_serving_peer_learns_many_names_at_the_pace_of_its_line() {
    // The slots are small, or they lack a sixth of their names, as after a long outage.
    for (slots, known) in [(32, 0), (16, 33_000)] {
        let mut net = Net::new(1, slots, Tuning::default());
        for from in (0..40_000).step_by(1000) {
            net.put(0, from..from + 1000);
            net.put(1, from..known.min(from + 1000));
        }
        net.run(SECOND);
        let Node { bench, chunks, .. } = &mut net.nodes[1];
        chunks.strain_mut().on_request(net.now);
        for slot in (0..slots).map(SlotId) {
            chunks.learn(&mut bench.cx(), slot, PeerId(0), (net.view.slot(slot).epoch, 0), 0);
        }
        net.head_bytes = 0;
        net.run(SECOND);
        assert!(net.head_bytes < 700_000, "{} bytes in the first second", net.head_bytes);
        net.run(20 * SECOND);
        assert_eq!(net.count(1, 0..40_000, Presence::Absent), 0);
    }
}
