//! Faults that come in a set order, for states that independent draws seldom reach.
//!
//! A seed's other faults still fall on top of them.

use super::draw::{ms, within};
use super::fault_generator::Plan;
use crate::run::REPAIRED;
use crate::world::ACTIVATING;
use selvedge_scenario::FaultKind::{self, *};
use selvedge_scenario::{Amount, Fault, Mix, Phase, SETTLE, Span, Who};
use selvedge_types::Duration;

impl Plan<'_> {
    /// One of three peers sides with each of the others in turn, and is rolled back in between.
    pub fn change_sides(&mut self, victim: usize) {
        let (first, second) = ((victim + 1) % 3, (victim + 2) % 3);
        let (apart, moment) = (ms(6500), ms(10));
        let turn = ms(self.rng.below(1000)) + apart;
        self.scenario.duration = self.scenario.duration.max(turn + ms(2000));
        for (at, kind, peer, lasts) in [
            (turn - apart, Partition, first, apart),
            (turn - moment, OldDisk, victim, moment),
            (turn - moment, Partition, second, ms(4000)),
        ] {
            let lasts = Some(Span { low: lasts, high: lasts });
            self.scenario.faults.push(Fault { lasts, ..Fault::new(at, kind, Who::Peer(peer)) });
        }
    }

    /// One holder misses some writes, and of the two that have them, one is then away and the
    /// other restarts with less than it had. Returns whether other faults would upset it.
    pub fn break_quorum(&mut self, victim: usize) -> bool {
        let mut others: Vec<_> =
            (0..self.scenario.fabric.peers).filter(|&peer| peer != victim).collect();
        self.rng.shuffle(&mut others);
        let half = self.scenario.duration.as_millis() as u64 / 2;
        let (from, lag) = (ms(self.rng.below(half)), ms(200 + self.rng.below(half - 200)));
        let mut strike = |kinds: &[FaultKind], peer, at: Duration, lasts: Duration| {
            let fault = Fault::new(at, self.rng.pick(kinds), Who::Peer(peer));
            self.scenario.faults.push(Fault { lasts: Some(lasts.into()), ..fault });
        };
        // What a cut or a pause holds back arrives in the end, so only this mix shows for certain
        // whether doubt outlives a crash.
        let is_aimed = lag.as_millis() % 4 == 0;
        let (misses, returns): (&[_], &[_]) = if is_aimed {
            (&[FullDisk], &[OldDisk])
        } else {
            (&[Partition, Kill, Pause, FullDisk], &[OldDisk, OldDisk, Wipe, PowerLoss])
        };
        strike(misses, others[0], from, lag);
        strike(&[Partition, Kill, Pause, PowerLoss], others[1], from + lag, ms(7000));
        strike(returns, victim, from + lag, ms(20));
        // It crashes while it is in doubt, and its files are then as its boot record says.
        if lag.as_millis() % 2 == 0 {
            strike(&[Kill], victim, from + lag + ms(1500), ms(20));
            self.scenario.duration = self.scenario.duration.max(from + lag + ms(1500));
        }
        if is_aimed {
            let mix = Mix { role_write: 1.0, chunk_put: 0.25, ..Mix::default() };
            self.focus(self.scenario.duration + ms(3000), mix, 100.0);
            // So many that some have just these three holders.
            (self.scenario.fabric.roles, self.scenario.fabric.slots) = (16, Some(32));
        }
        is_aimed
    }

    /// A site is cut off with its owners and clients. Writes rest until its roles have new owners,
    /// because a write that can't commit would hold back the old owners' reads.
    pub fn strand_readers(&mut self) {
        let (cut, lasts) = (ms(1000), ms(10_000));
        let site = Who::Site(within(self.rng, 0, self.scenario.fabric.sites - 1));
        let span = Some(Span { low: lasts, high: lasts });
        self.scenario.duration = self.scenario.duration.max(cut + lasts);
        self.scenario.faults.push(Fault { lasts: span, ..Fault::new(cut, Partition, site) });
        for (at, role_write) in [(ms(500), 0.0), (ms(8000), 0.25)] {
            let mix = Some(Mix { role_read: 1.0, role_write, ..Mix::default() });
            self.scenario.phases.push(Phase { at, mix, rate: Some(100.0), ..Phase::default() });
        }
    }

    /// An owner is cut from the other peers, and logs turns that can't commit. Its successor dies as
    /// it takes over, so the third holder must choose between a longer log and a newer one.
    pub fn strand_writers(&mut self) {
        let fabric = &mut self.scenario.fabric;
        (fabric.sites, fabric.largest_site, fabric.wan_rtt) = (2, None, Some(ms(60).into()));
        self.focus(ms(13_000), Mix { role_write: 1.0, ..Mix::default() }, 40.0);
        let fault = |at, kind, who, lasts| Fault {
            lasts: Some(ms(lasts).into()),
            ..Fault::new(ms(at), kind, who)
        };
        let (cut, kill) = (
            fault(1000, Partition, Who::HottestOwner, 11_000),
            fault(2000, Kill, Who::Marked, 9000),
        );
        // One cut for each peer leaves the owner its clients, and no detour.
        for peer in 0..self.scenario.fabric.peers {
            self.scenario.faults.push(Fault { from: Some(Who::Peer(peer)), ..cut.clone() });
        }
        // New calls would make the successor's log the longer one.
        self.scenario.phases.push(Phase { at: ms(1500), rate: Some(0.0), ..Phase::default() });
        self.scenario.phases.push(Phase { at: ms(8000), rate: Some(10.0), ..Phase::default() });
        self.scenario.faults.push(Fault { on_mark: Some(ACTIVATING.into()), ..kill });
    }

    /// A minority that holds whole quorums is cut off again and again, for a little longer than it
    /// may go on writing. It is paused across each cut, so its last proofs are old when it reads them.
    pub fn test_the_window(&mut self) {
        let fabric = &mut self.scenario.fabric;
        (fabric.sites, fabric.largest_site) = (2, Some(fabric.peers / 2 + 1));
        fabric.wan_rtt = Some(ms(280).into());
        fabric.slots = fabric.slots.max(Some(16));
        self.focus(ms(20_000), Mix { chunk_put: 1.0, ..Mix::default() }, 100.0);
        let (at, every) = (ms(self.rng.below(2000)), Some(ms(7000 + self.rng.below(1400))));
        for (at, kind, lasts) in [(at, Pause, 1200), (at + ms(300), Partition, 4000)] {
            let fault = Fault::new(at, kind, Who::Site(1));
            self.scenario.faults.push(Fault { lasts: Some(ms(lasts).into()), every, ..fault });
        }
    }

    /// Two holders of a slot sleep past the grace time, while it is refilled and takes chunks. They
    /// wake behind a cut, or just as it heals.
    pub fn oversleep(&mut self) {
        let fabric = &mut self.scenario.fabric;
        (fabric.slots, fabric.grace) = (fabric.slots.min(Some(8)), Some(ms(500)));
        let kind = self.rng.pick(&[Suspend, Freeze, Freeze]);
        let asleep = 10_000 + self.rng.below(3000);
        self.sleep_behind_a_cut(kind, Who::Holders(2), asleep);
    }

    /// A minority that holds whole quorums is suspended, and its clients go on writing to it.
    pub fn sleep_through_the_window(&mut self) {
        let fabric = &mut self.scenario.fabric;
        (fabric.sites, fabric.largest_site) = (2, Some(fabric.peers / 2 + 1));
        fabric.slots = fabric.slots.max(Some(16));
        let asleep = 1000 + self.rng.below(5000);
        self.sleep_behind_a_cut(Suspend, Who::Site(1), asleep);
    }

    fn sleep_behind_a_cut(&mut self, kind: FaultKind, who: Who, asleep: u64) {
        self.focus(
            ms(asleep + 6000),
            Mix { chunk_put: 1.0, role_write: 0.25, ..Mix::default() },
            40.0,
        );
        let at = ms(500 + self.rng.below(1500));
        for (kind, lasts) in
            [(kind, asleep), (Partition, asleep + self.rng.pick(&[0, 100, 4000, 4000]))]
        {
            let lasts = Some(ms(lasts).into());
            self.scenario.faults.push(Fault { lasts, ..Fault::new(at, kind, who) });
        }
    }

    /// A write reaches two holders. One of them comes back without it, and the other goes away
    /// while the first is fetching it, in a fabric that is quick to replace those who are away.
    /// Returns whether there is an operator.
    pub fn interrupt_mending(&mut self, victim: usize) -> bool {
        let peers = self.scenario.fabric.peers;
        let (first, second) = ((victim + 1) % peers, (victim + 2) % peers);
        self.scenario.fabric.grace = Some(ms(500));
        self.focus(ms(8000), Mix { chunk_put: 1.0, role_write: 0.25, ..Mix::default() }, 100.0);
        let mut strike = |at, kind, peer, lasts, on_mark: Option<&str>| {
            let (lasts, on_mark) = (Some(ms(lasts).into()), on_mark.map(Into::into));
            let fault = Fault::new(ms(at), kind, Who::Peer(peer));
            self.scenario.faults.push(Fault { lasts, on_mark, ..fault });
        };
        strike(0, FullDisk, first, 5000, None);
        strike(2000, self.rng.pick(&[OldDisk, Wipe]), victim, 20, None);
        strike(2010, self.rng.pick(&[Kill, Partition]), second, 12_000, Some("mending-fetched"));
        true
    }

    /// Two or three disks are damaged, each as soon as the one before is repaired. Returns whether
    /// there is an operator.
    pub fn damage_in_turn(&mut self, victim: usize) -> bool {
        self.scenario.duration = self.scenario.duration.max(ms(12_000));
        let at = ms(500 + self.rng.below(4000));
        let (peers, turns) = (self.scenario.fabric.peers, within(self.rng, 2, 3));
        let mut peer = victim;
        for turn in 1..=turns {
            // Nothing shows when all of a disk's rot has been found, so it comes last.
            let kind = self.rng.pick(&[Wipe, OldDisk, Corrupt][..2 + usize::from(turn == turns)]);
            let mut fault = Fault::new(at, kind, Who::Peer(peer));
            fault.on_mark = (turn > 1).then(|| REPAIRED.into());
            match kind {
                Corrupt => fault.amount = Some(Amount::Share(300_000)),
                _ => fault.lasts = Some(ms(self.rng.pick(&[10, 300, 2000])).into()),
            }
            self.scenario.faults.push(fault);
            peer = (peer + within(self.rng, 1, peers - 1)) % peers;
        }
        true
    }

    /// A peer joins and another is retired, while one or two that were away past the grace time
    /// are back and take no slots yet.
    pub fn retire_among_the_unsettled(&mut self, spared: usize) {
        let peers = self.scenario.fabric.peers;
        self.scenario.fabric.grace = Some(ms(500));
        self.scenario.duration = self.scenario.duration.max(ms(10_000));
        for turn in 0..within(self.rng, 1, 2) {
            let away = Fault::new(ms(3000 * turn as u64), Kill, Who::Peer((spared + turn) % peers));
            self.scenario.faults.push(Fault { lasts: Some(ms(2000).into()), ..away });
        }
        let join = Fault::new(ms(self.rng.below(6000)), Join, Who::Peers(1));
        let (kind, who) = (self.rng.pick(&[Leave, Drain]), Who::Peer((spared + 2) % peers));
        self.scenario.faults.extend([join, Fault::new(ms(self.rng.below(9000)), kind, who)]);
    }

    /// A peer is lost or wiped, and long before or after that others crash. No operator is needed.
    pub fn restart_far_from_a_loss(&mut self, victim: usize) {
        let mut loss =
            Fault::new(ms(0), self.rng.pick(&[Kill, PowerLoss, Wipe]), Who::Peer(victim));
        loss.lasts = (loss.kind == Wipe).then(|| ms(300).into());
        let who = self.rng.pick(&[Who::HottestOwner, Who::Holders(3), Who::Share(1_000_000)]);
        let mut crash = Fault::new(ms(0), self.rng.pick(&[Kill, PowerLoss]), who);
        crash.lasts = Some(ms(self.rng.pick(&[10, 2000])).into());
        let (early, mut late) = if self.rng.one_in(2) { (loss, crash) } else { (crash, loss) };
        late.at = self.after_a_quiet_time();
        self.scenario.faults.push(early);
        self.finale = Some(late);
    }

    /// A peer is lost and replaced, and long after that another is.
    pub fn lose_in_turn(&mut self, victim: usize) {
        self.scenario.fabric.grace = Some(ms(2000));
        let at = ms(self.rng.below(self.scenario.duration.as_millis() as u64));
        let mut kind = || self.rng.pick(&[Kill, PowerLoss, Partition]);
        let (first, second) = (kind(), kind());
        self.scenario.faults.push(Fault::new(at, first, Who::Peer(victim)));
        self.finale = Some(Fault::new(self.after_a_quiet_time(), second, Who::HottestOwner));
    }

    /// The other faults begin within the load as it is now, and some last 13 s.
    fn after_a_quiet_time(&self) -> Duration {
        self.scenario.duration + ms(14_000) + SETTLE
    }

    /// Makes the load one of this mix and rate, and at least this long.
    pub fn focus(&mut self, duration: Duration, mix: Mix, rate: f64) {
        self.scenario.duration = self.scenario.duration.max(duration);
        if let Some(load) = &mut self.scenario.load {
            (load.mix, load.rate) = (mix, rate);
        }
    }
}
