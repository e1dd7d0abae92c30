//! Puts the core's congestion controller under quinn.

use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory};
use selvedge_net::congestion::{Congestion, PACKET_BYTES};
use selvedge_types::Time;
use std::any::Any;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

pub struct State {
    epoch: Instant,
    pub congestion: Congestion,
    /// Set when quinn asks for the window, which it does only when it has something to send.
    pub was_asked: bool,
    /// Whether pacing holds everything back but acknowledgements.
    pub is_paced: bool,
    /// The acknowledgement being read: its newest packet's time, its packets and its bytes.
    acked: (Time, u64, u64),
    /// Since when something has been in flight with no acknowledgement.
    pub waiting_since: Option<Instant>,
    /// How long the acknowledgement being read, and its newest packet, have waited on the hosts.
    pub waited: Duration,
    /// Quinn's count at the last acknowledgement, and what has been sent and lost since.
    pub in_flight: u64,
}

impl State {
    fn new(epoch: Instant, now: Instant) -> State {
        let (congestion, acked) = (Congestion::new(Time(0) + (now - epoch)), Default::default());
        State {
            epoch,
            congestion,
            was_asked: false,
            is_paced: false,
            acked,
            waiting_since: None,
            waited: Duration::ZERO,
            in_flight: 0,
        }
    }

    /// How many more packets the window has room for.
    pub fn room(&self) -> u64 {
        self.congestion.window().saturating_sub(self.in_flight) / PACKET_BYTES
    }

    /// How many packets pacing lets go, or else when to ask again.
    pub fn pace(&mut self, now: Instant) -> Result<u64, Instant> {
        let pace = self.congestion.pace(self.time(now));
        (self.is_paced, self.was_asked) = (pace.is_err(), false);
        pace.map(|packets| packets.min(self.room().max(1)))
            .map_err(|turn| self.epoch + (turn - Time(0)))
    }

    pub fn time(&self, instant: Instant) -> Time {
        Time(0) + instant.saturating_duration_since(self.epoch)
    }
}

/// One connection's controller, shared between quinn and the code that feeds it.
#[derive(Clone)]
pub struct Control(Arc<Mutex<State>>);

impl Control {
    /// Controllers with the same `epoch` can share what they learn.
    pub fn new(epoch: Instant) -> Control {
        Control(Arc::new(Mutex::new(State::new(epoch, epoch))))
    }

    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl ControllerFactory for Control {
    /// Called again when the other end moves to a new address, whose path is unknown.
    fn build(self: Arc<Self>, now: Instant, _mtu: u16) -> Box<dyn Controller> {
        let epoch = self.lock().epoch;
        *self.lock() = State::new(epoch, now);
        self.clone_box()
    }
}

impl Controller for Control {
    fn on_ack(&mut self, _: Instant, sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        let mut state = self.lock();
        let (newest, packets, sum) = state.acked;
        state.acked = (newest.max(state.time(sent)), packets + 1, sum + bytes);
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        let mut state = self.lock();
        state.in_flight = in_flight;
        state.waiting_since = (in_flight > 0).then_some(now);
        let (now, (sent, packets, bytes)) = (state.time(now), std::mem::take(&mut state.acked));
        if packets > 0 {
            let waited = state.waited;
            state.congestion.on_ack(now, sent, waited, packets, bytes);
        }
    }

    /// The receiver marks a packet that parity restored as congested, which comes with no bytes.
    fn on_congestion_event(&mut self, now: Instant, sent: Instant, is_outage: bool, bytes: u64) {
        let mut state = self.lock();
        let (now, sent) = (state.time(now), state.time(sent));
        state.in_flight = state.in_flight.saturating_sub(bytes);
        match is_outage {
            true => state.congestion.on_outage(now),
            false => state.congestion.on_loss(now, sent, bytes.max(PACKET_BYTES)),
        }
    }

    fn on_mtu_update(&mut self, _: u16) {}

    /// All or nothing. Given a size, quinn would pace too, at ten packets each time that it runs.
    fn window(&self) -> u64 {
        let mut state = self.lock();
        state.was_asked = true;
        if state.is_paced || state.room() == 0 { 1 } else { u64::MAX }
    }

    fn initial_window(&self) -> u64 {
        Congestion::new(Time(0)).window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
