//! Years of volunteers' churn, with the real views and planner and a model of the lines.
//!
//! `cargo run --release -p selvedge-view --example churn -- hosts=1000 days=30`
//!
//! Each host is one peer with 240 GB. A loss of data is too rare to count, so the run measures how long
//! slots have a chunk on only two disks that still exist, and works out the chance from that.
//! `journal/measurements/years-of-churn.md` has the results.

use selvedge_types::net::{Sender, SocketAddr};
use selvedge_types::operation::Order;
use selvedge_types::*;
use selvedge_view::*;
use std::collections::{BTreeMap, BTreeSet};

const YEAR: f64 = 365.25 * 86_400.0;
const HOST_BYTES: f64 = 240e9;
/// Lines are shared out anew this often, in seconds.
const STEP: f64 = 20.0;
/// Repair gets this part of each line.
const SPARE: f64 = 0.5;
/// The chance that the last copy of a slot has a chunk that can't be read.
const UNREADABLE: f64 = 1e-4;

#[derive(Clone, Copy, Debug)]
struct Setting {
    seed: f64,
    days: f64,
    hosts: f64,
    sites: f64,
    /// Each site's line, in Mbit/s.
    up: f64,
    down: f64,
    /// The percentage of hosts that are lost each month. As many join.
    lost: f64,
    /// The percentage of sites that are lost each year.
    sites_lost: f64,
    /// Each host's passing outages in a year. Half are restarts of 2 minutes, and the rest last 2 hours on average.
    outages: f64,
    /// The seconds until a chunk that a holder has missed would be on a stand-in, if peers had those.
    stand_in: f64,
}

const USUAL: Setting = Setting {
    seed: 1.0,
    days: 30.0,
    hosts: 1000.0,
    sites: 60.0,
    up: 100.0,
    down: 500.0,
    lost: 2.0,
    sites_lost: 0.0,
    outages: 12.0,
    stand_in: f64::MAX,
};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Loss,
    SiteLoss,
    Join,
    Outage,
    Return(PeerId),
    GiveUp(PeerId),
}

/// The chunk of a slot that has the fewest copies, among those written while a holder was away.
struct Fresh {
    since: f64,
    holders: Vec<PeerId>,
    is_on_stand_in: bool,
}

#[derive(Default)]
struct Tally {
    /// Slot-seconds with a chunk on two disks, with all of them on two, and with one on a single disk.
    on_two: f64,
    all_on_two: f64,
    on_one: f64,
    /// How often a slot came to have a chunk on one disk, and on none.
    came_to_one: u32,
    lost: u32,
    /// For each host that was lost, the seconds until all its slots had three copies.
    repairs: Vec<f64>,
    copied_bytes: f64,
}

struct World {
    setting: Setting,
    rng: Rng,
    now: f64,
    view: View,
    planner: Planner,
    events: BTreeSet<(u64, Event)>,
    lost: BTreeSet<PeerId>,
    /// What each new member of a slot has yet to copy.
    filling: BTreeMap<(SlotId, PeerId), f64>,
    /// The slots that may be short of a copy, each with its fewest copies at the last step.
    watched: BTreeMap<SlotId, usize>,
    fresh: BTreeMap<SlotId, Fresh>,
    /// When each lost host went, and its slots that have not had three copies since.
    repairs: Vec<(f64, Vec<SlotId>)>,
    tally: Tally,
}

fn applicant(number: usize, site: usize) -> Applicant {
    let (name, site) = (format!("h{number}x").into(), format!("s{site}").into());
    let address = SocketAddr::from(((number as u32).to_be_bytes(), 7000));
    Applicant { name, site, address, weight: 1, kinds: Vec::new() }
}

impl World {
    fn new(setting: Setting) -> World {
        let (hosts, sites) = (setting.hosts as usize, setting.sites as usize);
        let members = Vec::from_iter((0..hosts).map(|host| applicant(host, host % sites)));
        let (slots, grace) = ((65.536 * setting.hosts) as u32, Grace::default());
        let founding = Founding {
            fabric: FabricId(1),
            slots,
            members: members.clone(),
            declared: vec![],
            grace,
        };
        let (events, lost, filling, watched, fresh, repairs, tally) = Default::default();
        let mut world = World {
            setting,
            rng: Rng::new(setting.seed as u64),
            now: 0.0,
            view: View::found(founding).expect("the founding is valid"),
            planner: Planner::new(Tuning::default()),
            events,
            lost,
            filling,
            watched,
            fresh,
            repairs,
            tally,
        };
        world.decide(members.into_iter().map(|it| world.admission(it)).collect());
        for event in [Event::Loss, Event::SiteLoss, Event::Join, Event::Outage] {
            world.repeat(event);
        }
        world
    }

    fn time(&self) -> Time {
        Time(0) + Duration::from_secs_f64(self.now)
    }

    /// A host's losses in a year.
    fn loss_rate(&self) -> f64 {
        (12.0 * self.setting.lost + self.setting.sites_lost) / 100.0
    }

    fn exponential(&mut self, mean: f64) -> f64 {
        -mean * ((self.rng.below(1 << 53) + 1) as f64 / (1u64 << 53) as f64).ln()
    }

    fn after(&mut self, seconds: f64, event: Event) {
        self.events.insert(((self.now + seconds).ceil() as u64, event));
    }

    fn repeat(&mut self, event: Event) {
        let Setting { hosts, sites, lost, sites_lost, outages, .. } = self.setting;
        let yearly = match event {
            Event::Loss => hosts * 12.0 * lost / 100.0,
            Event::SiteLoss => sites * sites_lost / 100.0,
            Event::Join => hosts * self.loss_rate(),
            Event::Outage => hosts * outages,
            Event::Return(_) | Event::GiveUp(_) => return,
        };
        let wait = self.exponential(YEAR / yearly);
        self.after(wait, event);
    }

    fn admission(&self, applicant: Applicant) -> Edit {
        let listed = self.view.find(&applicant.name).and_then(|peer| self.view.member(peer));
        Edit::Admit {
            applicant: applicant.into(),
            incarnation: Incarnation(self.view.version().0),
            predecessor: listed.and_then(|it| it.incarnation),
            trust_level: TrustLevel::Doubted,
            rules: RULES,
        }
    }

    fn member(&self, peer: PeerId) -> &Member {
        self.view.member(peer).expect("views forget no member")
    }

    fn take_down(&mut self, peers: &[PeerId]) {
        let down = |&peer: &PeerId| {
            Some(Edit::Down {
                peer,
                incarnation: self.member(peer).incarnation?,
                cause: Cause::Silent,
            })
        };
        self.decide(peers.iter().filter_map(down).collect());
        for &peer in peers {
            self.view.slots_of(peer).for_each(|slot| _ = self.watched.entry(slot).or_insert(3));
        }
    }

    fn lose(&mut self, peers: Vec<PeerId>) {
        self.take_down(&peers);
        for peer in peers {
            if self.lost.insert(peer) {
                self.repairs.push((self.now, self.view.slots_of(peer).collect()));
                self.after(86_400.0, Event::GiveUp(peer));
            }
        }
    }

    fn happen(&mut self, event: Event) {
        self.repeat(event);
        let alive = self.view.members().filter(|(peer, _)| !self.lost.contains(peer));
        let peer = self.rng.pick(&Vec::from_iter(alive.map(|(peer, _)| peer)));
        match event {
            Event::Loss => self.lose(vec![peer]),
            Event::SiteLoss => self.lose(self.view.site_members(self.member(peer).site).to_vec()),
            Event::Join => {
                let alive = |site: &usize| {
                    let members = self.view.site_members(SiteId(*site as u16)).iter();
                    members.filter(|it| !self.lost.contains(it)).count()
                };
                let site = (0..self.setting.sites as usize).min_by_key(alive).unwrap_or(0);
                self.decide(vec![self.admission(applicant(self.view.id_limit(), site))]);
            }
            Event::Outage if self.view.is_up(peer) => {
                self.take_down(&[peer]);
                let lasts = if self.rng.one_in(2) { 120.0 } else { self.exponential(7200.0) };
                self.after(lasts, Event::Return(peer));
            }
            Event::Return(peer) if !self.lost.contains(&peer) => {
                let site = self.member(peer).site.0.into();
                self.decide(vec![self.admission(applicant(peer.0 as usize, site))]);
            }
            // An operator does so only for a host that some slot waits for.
            Event::GiveUp(peer) if self.view.slots_needing(peer).next().is_some() => {
                self.decide(vec![Edit::Order(Order::DeclareLost(self.member(peer).name.clone()))]);
            }
            _ => {}
        }
    }

    fn decide(&mut self, edits: Vec<Edit>) {
        let view = self.view.prepare(edits).1;
        let before = std::mem::replace(&mut self.view, view);
        for &slot in self.view.changed_slots().unwrap_or_default() {
            let (old, new) = (before.slot(slot), self.view.slot(slot));
            for peer in old.members().filter(|it| !new.has_member(*it) && !new.missing.contains(it))
            {
                self.filling.remove(&(slot, peer));
            }
            for peer in new.members().filter(|it| !old.has_member(*it) && !old.missing.contains(it))
            {
                self.filling.insert((slot, peer), HOST_BYTES / (3.0 * 65.536));
            }
        }
        self.planner.on_view(self.time(), &self.view);
    }

    fn is_whole(&self, slot: SlotId, peer: PeerId) -> bool {
        !self.filling.contains_key(&(slot, peer)) && !self.lost.contains(&peer)
    }

    /// Each line is shared equally among its transfers. A new member draws on every whole one that is up.
    fn copy(&mut self, seconds: f64) {
        let site = |peer| usize::from(self.member(peer).site.0);
        let mut flows = Vec::new();
        for &(slot, peer) in self.filling.keys().filter(|it| self.view.is_up(it.1)) {
            let config = self.view.slot(slot);
            let back = config.missing.iter().filter(|it| !config.has_member(**it));
            let all = config.members().chain(back.copied());
            let sources = all.filter(|&it| self.view.is_up(it) && self.is_whole(slot, it));
            flows.extend(sources.map(|source| ((slot, peer), site(source), site(peer))));
        }
        let mut counts = vec![[0.0; 2]; self.view.site_count()];
        for &(_, from, to) in &flows {
            counts[from][0] += 1.0;
            counts[to][1] += 1.0;
        }
        for (key, from, to) in flows {
            let mbit = (self.setting.up / counts[from][0]).min(self.setting.down / counts[to][1]);
            let left = self.filling.get_mut(&key).expect("none has ended yet");
            let bytes = (mbit * SPARE * 125e3 * seconds).min(*left);
            *left -= bytes;
            self.tally.copied_bytes += bytes;
        }
        self.filling.retain(|_, left| *left > 0.0);
    }

    /// The copies of what the slot had before its trouble, and the fewest of any of its chunks.
    fn copies(&mut self, slot: SlotId) -> (usize, usize) {
        let config = self.view.slot(slot);
        let back = config.missing.iter().copied().filter(|it| !config.has_member(*it));
        let whole =
            Vec::from_iter(config.members().chain(back).filter(|&it| self.is_whole(slot, it)));
        if config.up.len() == 2 && config.is_quorum(|_| true) {
            let (since, holders) = (self.now, config.up.to_vec());
            self.fresh.entry(slot).or_insert(Fresh { since, holders, is_on_stand_in: false });
        }
        let Some(fresh) = self.fresh.get_mut(&slot) else { return (whole.len(), whole.len()) };
        fresh.holders.retain(|peer| !self.lost.contains(peer));
        if fresh.holders.iter().any(|&peer| self.view.is_up(peer)) {
            let takers =
                whole.iter().filter(|it| config.up.contains(it) && !fresh.holders.contains(it));
            fresh.holders.extend(Vec::from_iter(takers.copied()));
            fresh.is_on_stand_in |= self.now - fresh.since >= self.setting.stand_in;
        }
        let (held, copies) =
            (fresh.holders.len(), fresh.holders.len() + usize::from(fresh.is_on_stand_in));
        if held >= 3 || held == 0 {
            self.fresh.remove(&slot);
        }
        (whole.len(), whole.len().min(copies))
    }

    fn measure(&mut self, seconds: f64) {
        let mut short = BTreeSet::new();
        for (slot, before) in std::mem::take(&mut self.watched) {
            let (old, fewest) = self.copies(slot);
            let tally = &mut self.tally;
            tally.on_two += if fewest == 2 { seconds } else { 0.0 };
            tally.all_on_two += if old == 2 { seconds } else { 0.0 };
            tally.on_one += if fewest == 1 { seconds } else { 0.0 };
            tally.came_to_one += u32::from(fewest <= 1 && before > 1);
            if old == 0 {
                // What is written from now on is all that the slot has.
                self.filling.retain(|key, _| key.0 != slot);
            }
            tally.lost += u32::from(fewest == 0 && before > 0);
            short.extend((old < 3).then_some(slot));
            let config = self.view.slot(slot);
            if fewest < 3
                || config.up.len() < config.members().count()
                || self.fresh.contains_key(&slot)
            {
                self.watched.insert(slot, fewest);
            }
        }
        self.repairs.retain_mut(|(since, slots)| {
            slots.retain(|slot| short.contains(slot));
            self.tally.repairs.extend(slots.is_empty().then_some(self.now - *since));
            !slots.is_empty()
        });
    }

    /// Gives the planner the peers' words, and decides what it plans.
    fn plan(&mut self) {
        let (now, view) = (self.time(), &self.view);
        for slot in view.unusual_slots() {
            let SlotConfig { next, placed, .. } = view.slot(slot);
            for peer in next.into_iter().flatten() {
                if view.is_up(peer) && !self.filling.contains_key(&(slot, peer)) {
                    self.planner.request_edit(
                        now,
                        view,
                        peer,
                        MemberRequest::MoveReady { slot, placed },
                    );
                }
            }
        }
        for (peer, member) in view.members().filter(|(_, it)| it.is_returning()) {
            self.planner.request_edit(
                now,
                view,
                peer,
                MemberRequest::CaughtUp { since: member.since },
            );
        }
        let seen = view.version();
        self.planner.on_copies(now, CopyReports { seen, lacking: BTreeSet::new(), checked: seen });
        // Words that come together share a view, a moment after the first.
        self.now += 0.1;
        if self.planner.deadline() <= self.time() {
            let (now, sender, out) = (self.time(), Sender::default(), &mut Outputs::default());
            let cx = &mut Cx {
                now,
                wall_ms: 0,
                sender,
                rng: &mut Rng::new(0),
                probe: &Probe::default(),
                out,
            };
            let edits = self.planner.plan(cx, &self.view);
            if !edits.is_empty() {
                self.decide(edits);
            }
        }
    }

    fn run(mut self) -> Outcome {
        while self.now < self.setting.days * 86_400.0 {
            while let Some(&(at, event)) = self.events.first().filter(|it| it.0 as f64 <= self.now)
            {
                self.events.remove(&(at, event));
                self.happen(event);
            }
            self.plan();
            let event = self.events.first().map_or(f64::MAX, |it| it.0 as f64);
            let is_busy = !self.watched.is_empty() || self.view.unusual_slots().len() > 0;
            let due = if is_busy { 0.0 } else { (self.planner.deadline() - Time(0)).as_secs_f64() };
            let seconds = (due.max(self.now + STEP).min(event) - self.now).max(0.0);
            self.measure(seconds);
            self.copy(seconds);
            self.now += seconds;
        }
        self.tally.repairs.sort_by(f64::total_cmp);
        Outcome { years: self.now / YEAR, loss_rate: self.loss_rate(), tally: self.tally }
    }
}

struct Outcome {
    years: f64,
    loss_rate: f64,
    tally: Tally,
}

impl Outcome {
    /// The minutes within which this part of the lost hosts had been replaced.
    fn repair_minutes(&self, part: f64) -> f64 {
        let all = &self.tally.repairs;
        all.get((all.len().saturating_sub(1) as f64 * part) as usize).map_or(0.0, |it| it / 60.0)
    }

    /// How often a slot should have come to one copy.
    fn expected_to_one(&self) -> f64 {
        2.0 * self.loss_rate * self.tally.on_two / YEAR
    }

    /// The slots that 1,000 hosts lose a chunk of in a year, since its last holder is lost too, and
    /// since that one can't read it. A last copy is taken to be alone for as long as a host's repair takes.
    fn yearly_losses(&self) -> (f64, f64) {
        // A short run draws more or fewer losses than their rate says.
        let scale = 1000.0 * self.loss_rate / self.tally.repairs.len() as f64;
        let alone = self.repair_minutes(0.5) * 60.0 / YEAR;
        let unreadable = 2.0 * self.loss_rate * self.tally.all_on_two / YEAR * UNREADABLE;
        (self.expected_to_one() * self.loss_rate * alone * scale, unreadable * scale)
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut setting = USUAL;
    for word in std::env::args().skip(1) {
        let Setting { seed, days, hosts, sites, up, down, lost, sites_lost, outages, stand_in } =
            &mut setting;
        let (key, value) = word.split_once('=').ok_or("write KEY=NUMBER")?;
        *match key {
            "seed" => seed,
            "days" => days,
            "hosts" => hosts,
            "sites" => sites,
            "up" => up,
            "down" => down,
            "lost" => lost,
            "sites_lost" => sites_lost,
            "outages" => outages,
            "stand_in" => stand_in,
            _ => return Err(format!("there is no {key} in {USUAL:?}").into()),
        } = value.parse()?;
    }
    let outcome = World::new(setting).run();
    let Tally { on_two, all_on_two, on_one, came_to_one, lost, copied_bytes, ref repairs } =
        outcome.tally;
    let [half, most, all] = [0.5, 0.9, 1.0].map(|part| outcome.repair_minutes(part));
    let (third, unreadable) = outcome.yearly_losses();
    println!("{setting:?}");
    println!(
        "{} hosts replaced: half in {half:.0} min, 90% in {most:.0}, all in {all:.0}",
        repairs.len()
    );
    println!("copied {:.0} times what they held", copied_bytes / HOST_BYTES / repairs.len() as f64);
    println!(
        "slots with a chunk on two disks: {:.2} on average, {:.2} with all",
        on_two / YEAR / outcome.years,
        all_on_two / YEAR / outcome.years
    );
    println!(
        "came to one disk: {came_to_one} ({:.1} expected), for {:.0} min each",
        outcome.expected_to_one(),
        on_one / 60.0 / f64::from(came_to_one)
    );
    println!(
        "lost: {lost} ({:.2} expected from the time on one disk)",
        outcome.loss_rate * on_one / YEAR
    );
    println!(
        "yearly chance for 1,000 hosts: {:.4}% ({:.4}% by a third loss, {:.4}% unreadable)",
        100.0 * (third + unreadable),
        100.0 * third,
        100.0 * unreadable
    );
    Ok(())
}

/// A quarter of the hosts and sites, on lines that together carry as much.
#[test]
fn a_lost_host_is_replaced_within_half_an_hour_and_stand_ins_shorten_the_time_on_two_disks() {
    let setting = Setting { hosts: 250.0, sites: 15.0, up: 400.0, days: 10.0, lost: 10.0, ..USUAL };
    let with = World::new(Setting { stand_in: 35.0, ..setting }).run();
    let without = World::new(setting).run();
    assert!(with.tally.repairs.len() >= 3 && with.repair_minutes(0.5) < 30.0);
    assert!(with.tally.on_two * 1.5 < without.tally.on_two);
    assert_eq!(with.tally.lost, 0);
}
