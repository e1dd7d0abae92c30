//! A role and its workload that use what lists don't: messages between roles, timers, fenced
//! chunk writes and an outside resource.

use crate::{User, Verdict, Workload};
use selvedge_role::CallError;
use selvedge_role::{Context, Error, Flow, Result, role, stored};
use selvedge_types::{Duration, Hash};
use std::collections::BTreeMap;

/// How many of a run's sites send work to the couriers.
const BUSY_SITES: u32 = 3;

/// How long after recovery every message must have arrived, and every timer fired.
const DRAIN_LIMIT: Duration = Duration::from_secs(90);

/// How many resources a courier tells at once when it first posts.
const CROWD: u32 = 48;

/// Numbers its messages to each other courier, and notes any that it gets out of turn.
#[stored(crate = selvedge_role)]
#[derive(Clone, Debug, Default)]
pub struct Courier {
    /// Requests that it has run.
    errands: u64,
    sent: BTreeMap<String, u64>,
    received: BTreeMap<String, u64>,
    /// When each timer that has not fired is due.
    reminders: BTreeMap<u64, u64>,
    /// Chunk writes that have begun and not ended.
    shipping: u64,
    complaint: Option<String>,
}

#[role(kind = "sim-courier", crate = selvedge_role)]
impl Courier {
    /// Sends a message to the courier `to`.
    pub fn post(&mut self, cx: &mut Context, to: String) -> Result {
        self.errands += 1;
        if self.sent.is_empty() {
            (0..CROWD).for_each(|board| cx.send_outside(&format!("board-{board}"), &self.errands));
        }
        cx.send_outside("ledger", &(self.errands, to.clone()));
        send(self, cx, to);
        Ok(())
    }

    /// Takes message `number` from the courier `from`.
    pub fn receive(&mut self, _cx: &mut Context, from: String, number: u64) -> Result {
        let last = self.received.insert(from.clone(), number).unwrap_or(0);
        if number != last + 1 {
            self.complaint = Some(format!("got message {number} from {from} after message {last}"));
        }
        Ok(())
    }

    /// Sends a message to the courier `to` after a delay.
    pub fn remind(&mut self, cx: &mut Context, to: String, delay_ms: u64) -> Result {
        self.errands += 1;
        self.reminders.insert(self.errands, cx.now_ms() + delay_ms);
        let ring = Courier::at(cx.name()).ring(self.errands, to);
        cx.set_timer(&self.errands.to_string(), Duration::from_millis(delay_ms), ring);
        Ok(())
    }

    /// The timer of `remind`. It sometimes fails, and must then be undone and fire again.
    pub fn ring(&mut self, cx: &mut Context, reminder: u64, to: String) -> Result {
        let due = self.reminders.remove(&reminder);
        if due.is_none() {
            self.complaint = Some(format!("had timer {reminder} fire when it was not set"));
        }
        send(self, cx, to);
        let is_first_try = due.is_some_and(|due| cx.now_ms() < due + 500);
        if is_first_try && reminder.is_multiple_of(8) {
            Err(Error::Rejected("not now".into()))
        } else {
            Ok(())
        }
    }

    /// Stores a chunk under its fence.
    pub async fn ship(flow: Flow<'_, Self>, contents: String) -> Result<Hash> {
        flow.step("begin", |courier, _| {
            (courier.errands, courier.shipping) = (courier.errands + 1, courier.shipping + 1);
            Ok(())
        })?;
        let hash = flow.put(contents).await;
        flow.step("end", |courier, _| {
            courier.shipping -= 1;
            Ok(())
        })?;
        hash
    }

    /// Its state, without the timers that a jump of a clock has put far off.
    pub fn audit(&self, cx: &Context) -> Result<Courier> {
        let mut state = self.clone();
        state.reminders.retain(|_, due| *due < cx.now_ms() + 5000);
        Ok(state)
    }
}

fn send(courier: &mut Courier, cx: &mut Context, to: String) {
    let number = courier.sent.entry(to.clone()).or_default();
    *number += 1;
    cx.send(Courier::at(to).receive(cx.name().to_owned(), *number));
}

/// The workload of this many couriers.
pub struct Couriers(pub u32);

/// What one site was told.
#[derive(Default)]
pub struct Receipts {
    done: u64,
    unknown: u64,
    parcels: Vec<Hash>,
}

impl Workload for Couriers {
    type Record = Receipts;

    async fn run(&self, user: User) -> Result<Receipts, String> {
        let mut receipts = Receipts::default();
        while !user.is_over() && user.site() < BUSY_SITES {
            let any = || user.random(self.0.into()).to_string();
            let (courier, to) = (Courier::at(any()), any());
            let result = match user.random(4) {
                0 | 1 => user.call(courier.post(to)).await,
                2 => user.call(courier.remind(to, user.random(3000))).await,
                _ => {
                    let shipped =
                        user.call(courier.ship(format!("parcel {}", user.random(u64::MAX))));
                    shipped.await.map(|hash| receipts.parcels.push(hash))
                }
            };
            match result {
                Ok(()) => receipts.done += 1,
                Err(error) if error.may_have_run() => receipts.unknown += 1,
                Err(CallError::Fabric(_)) => {}
                Err(error) => return Err(format!("a courier failed: {error}")),
            }
            user.sleep(Duration::from_millis(user.random(400))).await;
        }
        Ok(receipts)
    }

    async fn check(&self, user: User, records: Vec<Receipts>) -> Verdict {
        let give_up = user.now() + DRAIN_LIMIT;
        let couriers = loop {
            match self.audit(&user).await.and_then(drained) {
                Ok(couriers) => break couriers,
                Err(left) if user.now() > give_up => return Err(left),
                Err(_) => user.sleep(Duration::from_millis(500)).await,
            }
        };
        for (name, courier) in couriers.iter().enumerate() {
            if let Some(complaint) = &courier.complaint {
                return Err(format!("courier {name} {complaint}"));
            }
        }
        let ran: u64 = couriers.iter().map(|courier| courier.errands).sum();
        let done: u64 = records.iter().map(|receipts| receipts.done).sum();
        let unknown: u64 = records.iter().map(|receipts| receipts.unknown).sum();
        if !(done..=done + unknown).contains(&ran) {
            return Err(format!(
                "couriers ran {ran} calls; {done} succeeded and {unknown} may have"
            ));
        }
        for hash in records.into_iter().flat_map(|receipts| receipts.parcels) {
            user.get_held(hash).await?.ok_or(format!("a courier's chunk {hash:?} is absent"))?;
        }
        Ok(())
    }
}

impl Couriers {
    async fn audit(&self, user: &User) -> Result<Vec<Courier>, String> {
        let mut couriers = Vec::new();
        for name in 0..self.0 {
            let audit = user.call(Courier::at(name).audit()).await;
            couriers.push(audit.map_err(|error| format!("courier {name} can't be read: {error}"))?);
        }
        Ok(couriers)
    }
}

/// An error names something that is still under way.
fn drained(couriers: Vec<Courier>) -> Result<Vec<Courier>, String> {
    for (name, courier) in couriers.iter().enumerate() {
        if courier.shipping > 0 || !courier.reminders.is_empty() {
            return Err(format!("courier {name} has a chunk write or a timer left: {courier:?}"));
        }
        for (other, receiver) in couriers.iter().enumerate() {
            let sent = courier.sent.get(&other.to_string()).unwrap_or(&0);
            let got = receiver.received.get(&name.to_string()).unwrap_or(&0);
            if sent != got {
                return Err(format!(
                    "courier {name} sent {sent} messages to {other}, and only {got} were delivered"
                ));
            }
        }
    }
    Ok(couriers)
}
