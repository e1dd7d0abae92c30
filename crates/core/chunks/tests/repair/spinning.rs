//! The same holders on disks that take 8 ms to seek, and move 150 MB/s.

use super::*;
use selvedge_store::IndexBudget;
use selvedge_types::disk::{DiskDone, DiskOp, DiskReply};
use selvedge_types::spindle::Spindle;

const CHUNKS: u64 = 3000;
const CHUNK_BYTES: u64 = 55_000;
const BYTES_PER_US: u64 = 150;
const STEP: Duration = Duration::from_micros(250);

fn body(number: u64) -> Bytes {
    number.to_le_bytes().repeat(CHUNK_BYTES as usize / 8).into()
}

#[derive(Default)]
struct Platter {
    spindle: Spindle,
    results: VecDeque<(Time, DiskDone)>,
    seeks: u64,
    /// The bytes that have been scrubbed, and the microseconds that they took.
    scrubbed: (u64, u64),
}

impl Platter {
    fn turn(&mut self, Node { bench, chunks, .. }: &mut Node) {
        while let Some((_, done)) = self.results.pop_front_if(|it| it.0 <= bench.now) {
            chunks.on_disk(&mut bench.cx(), done);
        }
        chunks.flush(&mut bench.cx());
        for request in std::mem::take(&mut bench.out.disk) {
            let done = bench.disk.run(request.clone());
            let bytes = match (&request.op, &done.result) {
                (DiskOp::Append { parts, .. }, _) => parts.iter().map(Bytes::len).sum(),
                (_, Ok(DiskReply::Data(bytes))) => bytes.len(),
                _ => 0,
            };
            let seeks = u64::from(self.spindle.seeks(&request.op));
            let us = seeks * 8000 + bytes as u64 / BYTES_PER_US;
            self.seeks += seeks;
            if matches!(request.op, DiskOp::ReadUncached { .. }) {
                self.scrubbed = (self.scrubbed.0 + bytes as u64, self.scrubbed.1 + us);
            }
            let free_at = self.results.back().map_or(bench.now, |it| it.0);
            self.results.push_back((free_at + Duration::from_micros(us), done));
        }
    }
}

struct Rig {
    net: Net,
    platters: [Platter; 3],
    names: Vec<Hash>,
    /// The holder whose requests always wait for its processor.
    strained: Option<usize>,
}

impl Rig {
    /// The first `holders` have every chunk.
    fn new(holders: usize) -> Rig {
        Rig::with(holders, Tuning::default(), (0..CHUNKS).map(body))
    }

    fn with(holders: usize, tuning: Tuning, bodies: impl Iterator<Item = Bytes>) -> Rig {
        let mut net = Net::new(1, 64, tuning);
        let chunks = Vec::from_iter(bodies.map(|it| (Hash::of(&it), it)));
        for some in chunks.chunks(100) {
            for at in 0..holders {
                for (name, body) in some {
                    while net.nodes[at].chunks.store().known(name).is_err() {
                        net.run(STEP);
                    }
                    let Node { bench, chunks, .. } = &mut net.nodes[at];
                    chunks.put(&mut bench.cx(), *name, PinId::PERMANENT, body.clone(), 0).unwrap();
                }
            }
            net.run(SECOND / 100);
        }
        net.run(10 * SECOND);
        let names = chunks.iter().map(|it| it.0).collect();
        Rig { net, platters: Default::default(), names, strained: None }
    }

    /// Runs while `goes_on`, with the first holder serving `rate` random reads a second of a
    /// third of the chunks. Gives their p99.
    fn run(&mut self, rate: u64, goes_on: impl Fn(&Rig) -> bool) -> Duration {
        let (began, mut delays) = (self.net.now, Vec::new());
        while goes_on(self) {
            let (net, mut frames) = (&mut self.net, Vec::new());
            assert!(net.now < began + 600 * SECOND, "the work never ended");
            if net.rng.below(4000) < rate {
                let name = self.names[3 * net.rng.below(CHUNKS / 3) as usize];
                let Node { bench, chunks, .. } = &mut net.nodes[0];
                chunks.read(&mut bench.cx(), name, net.now.0);
            }
            for (at, node) in net.nodes.iter_mut().enumerate() {
                if self.strained == Some(at) {
                    node.chunks.strain_mut().on_request(net.now);
                    node.chunks.strain_mut().on_frame(net.now, SECOND / 25);
                }
                self.platters[at].turn(node);
                while let Some(notice) = node.chunks.poll() {
                    if let Notice::Read { ticket, bytes } = notice {
                        assert!(bytes.is_some());
                        delays.push(net.now - Time(ticket));
                    }
                }
                frames.extend(node.bench.out.sends.drain(..).map(|send| (at, send)));
            }
            net.now = net.now + STEP;
            net.nodes.iter_mut().for_each(|node| node.bench.now = net.now);
            for (from, Outgoing { to, frame, .. }) in frames {
                net.deliver(from, net.view.peer_at(to).unwrap().0 as usize, &frame);
            }
        }
        delays.sort();
        let p99 = delays.get(delays.len() * 99 / 100).copied().unwrap_or_default();
        println!("{} reads, at {rate} a second, with a p99 of {p99:?}", delays.len());
        p99
    }

    fn quiet_p99(&mut self, rate: u64) -> Duration {
        let end = self.net.now + 18 * SECOND;
        self.run(rate, |rig| rig.net.now < end || !rig.platters[0].results.is_empty())
    }

    fn learn(&mut self, slots: Range<u32>) {
        let Node { bench, chunks, .. } = &mut self.net.nodes[2];
        for slot in slots.map(SlotId) {
            chunks.learn(&mut bench.cx(), slot, PeerId(0), (self.net.view.slot(slot).epoch, 0), 0);
        }
    }

    /// All but the `first` slots are learned only once a body has come.
    fn refill(&mut self, first: u32, rate: u64) -> (u64, Duration) {
        let began = self.net.now;
        self.learn(0..first);
        self.run(rate, |rig| rig.net.nodes[2].chunks.stats().chunks == 0);
        self.learn(first..64);
        let p99 = self.run(rate, |rig| rig.net.nodes[2].chunks.stats().chunks < CHUNKS);
        let speed = CHUNKS * CHUNK_BYTES / (self.net.now - began).as_micros() as u64;
        println!("refilled at {speed} MB/s");
        (speed, p99)
    }
}

#[test]
fn a_refill_takes_most_of_what_the_disk_carries() {
    for sources in [1, 2] {
        let (speed, _) = Rig::new(sources).refill(64, 0);
        assert!(speed * 10 >= BYTES_PER_US * 7, "{speed} MB/s from {sources}");
    }
}

#[test]
fn names_that_are_learned_late_are_fetched_in_order_too() {
    let (speed, _) = Rig::new(2).refill(8, 0);
    assert!(speed * 2 >= BYTES_PER_US, "{speed} MB/s");
}

#[test]
fn reads_go_before_a_refill() {
    for (sources, rate, least) in [(1, 20, 70), (1, 60, 35), (2, 60, 100)] {
        let mut rig = Rig::new(sources);
        let (quiet, (speed, p99)) = (rig.quiet_p99(rate), rig.refill(64, rate));
        assert!(p99 <= 2 * quiet && speed >= least, "{p99:?} against {quiet:?}, at {speed} MB/s");
    }
}

#[test]
fn a_refill_goes_on_from_a_disk_that_reads_hardly_leave() {
    assert!(Rig::new(1).refill(64, 100).1 < SECOND);
}

#[test]
fn a_refill_slows_but_ends_while_requests_wait_for_the_processor_at_either_end() {
    for strained in [0, 2] {
        let (speed, _) = Rig { strained: Some(strained), ..Rig::new(1) }.refill(64, 0);
        assert!((1..=4).contains(&speed), "{speed} MB/s");
    }
}

#[test]
fn reads_go_before_compaction() {
    let mut rig = Rig::new(1);
    let quiet = rig.quiet_p99(30);
    let Node { bench, chunks, .. } = &mut rig.net.nodes[0];
    for (_, name) in rig.names.iter().enumerate().filter(|(number, _)| number % 3 > 0) {
        chunks.store_mut().forget(&mut bench.cx(), name).unwrap();
    }
    rig.run(30, |rig| !rig.net.nodes[0].chunks.store().is_compacting(rig.net.now));
    let has_waste =
        |rig: &Rig| rig.net.nodes[0].chunks.stats().disk_bytes > CHUNKS * CHUNK_BYTES / 2;
    let p99 = rig.run(30, has_waste);
    assert!(!p99.is_zero() && p99 <= 2 * quiet, "{p99:?} against {quiet:?}");
}

#[test]
fn reads_go_before_a_scrub_that_has_found_rot() {
    let mut rig = Rig::new(1);
    let quiet = rig.quiet_p99(30);
    let Node { bench, chunks, .. } = &mut rig.net.nodes[0];
    for number in (1..CHUNKS).step_by(600) {
        let start = body(number).slice(..64);
        let find = |bytes: &[u8]| bytes.windows(64).position(|it| it[0] == start[0] && it == start);
        let found = bench.disk.files().find_map(|(file, bytes)| Some((file.clone(), find(bytes)?)));
        let (file, offset) = found.unwrap();
        bench.disk.flip(&file, offset + 64);
    }
    chunks.recheck(&mut bench.cx(), rig.names[1]);
    let p99 = rig.run(30, |rig| rig.net.nodes[0].chunks.stats().rotten < 5);
    assert!(!p99.is_zero() && p99 <= 2 * quiet, "{p99:?} against {quiet:?}");
}

fn stored(table_names: usize) -> Tuning {
    let mut tuning = Tuning::default();
    let index = &mut tuning.store.index;
    (index.table_names, index.shard_names, index.cached_names) = (table_names, table_names, 16);
    tuning
}

fn tiny(number: u64) -> Bytes {
    number.to_le_bytes().to_vec().into()
}

#[test]
fn a_refill_between_stored_indexes_takes_no_seek_for_each_name() {
    for sources in [1, 2] {
        let mut rig = Rig::with(sources, stored(4000), (0..60_000).map(tiny));
        rig.learn(0..64);
        rig.run(0, |rig| rig.net.nodes[2].chunks.stats().chunks < 60_000);
        let seeks = rig.platters.each_ref().map(|it| it.seeks);
        println!("{seeks:?} seeks");
        assert!(seeks.iter().all(|&it| it < 60_000 / 25), "{seeks:?}");
        let end = rig.net.now + 2 * SECOND;
        rig.run(0, |rig| rig.net.now < end);
        assert!(rig.net.nodes[2].chunks.store().index_memory() < 1 << 20);
    }
}

#[test]
fn a_read_seeks_once_if_the_index_fits_in_spare_memory() {
    let seeks_in_1000 = |for_new| {
        let mut rig = Rig::with(1, stored(4000), (0..60_000).map(tiny));
        let budget = IndexBudget { for_new, ..IndexBudget::AMPLE };
        rig.net.nodes[0].chunks.store_mut().set_index_budget(budget);
        rig.quiet_p99(20);
        let (before, end) = (rig.platters[0].seeks, rig.net.now + 25 * SECOND);
        rig.run(40, |rig| rig.net.now < end);
        rig.platters[0].seeks - before
    };
    let (ample, tight) = (seeks_in_1000(64 << 20), seeks_in_1000(1 << 20));
    assert!(ample < 1100 && tight > 1500, "{ample} seeks, and {tight} with little memory");
}

#[test]
fn reads_go_before_the_upkeep_of_the_index() {
    let mut rig = Rig::with(1, stored(100_000), (0..199_999).map(tiny));
    let quiet = rig.quiet_p99(20);
    let (Node { bench, chunks, .. }, last) = (&mut rig.net.nodes[0], tiny(1 << 40));
    chunks.put(&mut bench.cx(), Hash::of(&last), PinId::PERMANENT, last, 0).unwrap();
    // The table becomes a run, which is merged with the first.
    let end = chunks.store().traffic().0 + 3 * 100_000 * 46;
    let p99 = rig.run(20, |rig| rig.net.nodes[0].chunks.store().traffic().0 < end);
    assert!(!p99.is_zero() && p99 <= 2 * quiet, "{p99:?} against {quiet:?}");
}

#[test]
fn a_scrub_at_the_pace_of_8_tb_a_week_takes_a_sixth_of_the_disk() {
    for rate in [0, 2, 10, 25] {
        let mut tuning = stored(200);
        let minute = |rig: &mut Rig| {
            let end = rig.net.now + 60 * SECOND;
            rig.run(rate, |rig| rig.net.now < end)
        };
        let quiet = minute(&mut Rig::with(1, tuning.clone(), (0..CHUNKS).map(body)));
        let share = (CHUNKS * CHUNK_BYTES) as f64 / 8e12;
        let store = &mut tuning.store;
        (store.scrub_period, store.scrub_every) = (store.scrub_period.mul_f64(share), 6 * SECOND);
        let mut rig = Rig::with(1, tuning, (0..CHUNKS).map(body));
        let p99 = minute(&mut rig);
        let (bytes, us) = rig.platters[0].scrubbed;
        println!("scrubbed {bytes} bytes in {us} µs");
        assert!(bytes > 12_000_000 * 60 && 8_000_000 * us / bytes < 7 * 24 * 3600 / 6);
        assert!(p99 <= 2 * quiet, "{p99:?} against {quiet:?}");
    }
}
