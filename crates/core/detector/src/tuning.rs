//! Timeouts and sizes.

use selvedge_types::{Duration, Rng};

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// The detector's settings. Peers of one fabric need not agree on them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tuning {
    /// How often a peer beats to its neighbours.
    pub beat: Duration,
    /// How much longer than a beat one peer may be silent before it is suspected.
    pub longest_pause: Duration,
    /// How often a suspicion is repeated while it holds.
    pub repeat: Duration,
    /// How often links that only a failure will need are used, to keep them open.
    pub keep_warm: Duration,
    /// The fewest up peers whose joint silence can't be chance pauses.
    pub sizeable_site: usize,
    /// How often a site monitor hears from the site that it watches.
    pub site_ping: Duration,
    /// How often a monitor probes its target's kernel.
    pub probe: Duration,
    /// How long past its round trip a challenged site may stay silent.
    pub site_timeout: Duration,
    /// The age at which a peer asks for a new proof.
    pub renew: Duration,
    /// The oldest proof that will do as the new one.
    pub proof_reuse: Duration,
    /// The oldest poll of a group that will do as part of it.
    pub poll_reuse: Duration,
    /// How long a delegate may take before another is asked too.
    pub hedge: Duration,
    /// The least time between a delegate's polls, or its rounds, so that askers share them.
    pub spacing: Duration,
    /// In a roster up to this size, each peer always polls everyone itself.
    pub direct_roster: usize,
    /// In a roster up to this size, it does so when it wants a fresh proof.
    pub direct_fresh_roster: usize,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            beat: Tuning::BEAT,
            longest_pause: Tuning::LONGEST_PAUSE,
            repeat: ms(400),
            keep_warm: ms(8000),
            sizeable_site: 8,
            site_ping: ms(100),
            probe: ms(200),
            site_timeout: ms(150),
            renew: ms(1400),
            proof_reuse: ms(800),
            poll_reuse: ms(500),
            hedge: ms(200),
            spacing: ms(30),
            direct_roster: 5,
            direct_fresh_roster: 32,
        }
    }
}

impl Tuning {
    const BEAT: Duration = Duration::from_millis(750);
    const LONGEST_PAUSE: Duration = Duration::from_millis(4350);
    /// How long a peer may be silent before it is suspected, by default.
    pub const LONGEST_SILENCE: Duration = Tuning::BEAT.saturating_add(Tuning::LONGEST_PAUSE);

    /// Legal but odd settings. Some give hasty convictions, which the fabric must survive.
    pub fn draw(rng: &mut Rng) -> Tuning {
        let drawn = Tuning {
            beat: rng.between(ms(300), ms(1000)),
            longest_pause: rng.between(ms(2000), ms(4500)),
            repeat: rng.between(ms(150), ms(700)),
            keep_warm: rng.between(ms(2000), ms(20_000)),
            sizeable_site: rng.pick(&[2, 4, 8, 8, 1000]),
            site_ping: rng.between(ms(80), ms(500)),
            site_timeout: rng.between(ms(80), ms(1500)),
            renew: rng.between(ms(1100), ms(1700)),
            proof_reuse: rng.between(ms(300), ms(900)),
            poll_reuse: rng.between(ms(0), ms(600)),
            hedge: rng.between(ms(80), ms(300)),
            spacing: rng.between(ms(1), ms(60)),
            direct_roster: rng.pick(&[0, 5, 9]),
            direct_fresh_roster: rng.pick(&[0, 32]),
            ..Tuning::default()
        };
        Tuning { probe: drawn.site_ping, ..drawn }
    }
}
