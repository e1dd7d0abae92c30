//! The same holders on disks that take 8 ms to seek, and move 150 MB/s.

use super::*;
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
            let us =
                u64::from(self.spindle.seeks(&request.op)) * 8000 + bytes as u64 / BYTES_PER_US;
            let free_at = self.results.back().map_or(bench.now, |it| it.0);
            self.results.push_back((free_at + Duration::from_micros(us), done));
        }
    }
}

struct Rig {
    net: Net,
    platters: [Platter; 3],
    names: Vec<Hash>,
}

impl Rig {
    /// The first `holders` have every chunk.
    fn new(holders: usize) -> Rig {
        let mut net = Net::new(1, 64, Tuning::default());
        let chunks = Vec::from_iter((0..CHUNKS).map(body).map(|it| (Hash::of(&it), it)));
        for some in chunks.chunks(100) {
            for Node { bench, chunks, .. } in &mut net.nodes[..holders] {
                for (name, body) in some {
                    chunks.put(&mut bench.cx(), *name, PinId::PERMANENT, body.clone(), 0).unwrap();
                }
            }
            net.run(SECOND / 100);
        }
        net.run(10 * SECOND);
        Rig { net, platters: Default::default(), names: chunks.iter().map(|it| it.0).collect() }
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
    for (sources, rate) in [(1, 20), (1, 60), (2, 60)] {
        let mut rig = Rig::new(sources);
        let (quiet, (speed, p99)) = (rig.quiet_p99(rate), rig.refill(64, rate));
        assert!(p99 <= 2 * quiet && speed >= 4, "{p99:?} against {quiet:?}, at {speed} MB/s");
    }
}

#[test]
fn a_refill_goes_on_from_a_disk_that_reads_hardly_leave() {
    assert!(Rig::new(1).refill(64, 100).1 < SECOND);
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
