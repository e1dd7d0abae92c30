//! Sends a report over new links, since the peer's own are stuck with its event loop.

use super::lock;
use crate::Settings;
use anyhow::Result;
use selvedge_links::{Arrival, Credentials, Links, Next, drive, listen};
use selvedge_types::net::{Endpoint, Frame, Lane, Outgoing, Protocol, Sender};
use selvedge_types::operation::Runaway;
use selvedge_types::request::{Answer, Request, RequestKind, Response};
use selvedge_types::{Bytes, OpId};
use selvedge_view::{Claim, View};
use std::sync::{Arc, Condvar, Mutex, OnceLock};
use std::thread::Thread;
use std::time::Duration;

/// So many other peers are told too. They pass it on to holders that can't be dialled from here.
const BYSTANDERS: usize = 2;

/// How long the other holders are given to confirm a report.
const PATIENCE: Duration = Duration::from_millis(1500);

/// The credentials that have replaced those of the start, if any have.
static RENEWED: Mutex<Option<Credentials>> = Mutex::new(None);

/// Has reports sent with these credentials from now on.
pub fn on_renewal(credentials: Credentials) {
    *lock(&RENEWED) = Some(credentials);
}

/// A thread that sends reports. The method may hold any lock, so only this one may wait for it.
#[derive(Default)]
pub struct Courier {
    /// A report to send, and whom to.
    errand: Mutex<Option<(Arc<View>, Runaway)>>,
    /// The id of the last report that it is done with.
    done: Mutex<u64>,
    changed: Condvar,
    thread: OnceLock<Thread>,
}

impl Courier {
    pub fn start(settings: Settings) -> std::io::Result<Arc<Courier>> {
        let courier = Arc::new(Courier::default());
        let own = courier.clone();
        let thread = std::thread::Builder::new().name("last words".into()).spawn(move || {
            loop {
                let errand = lock(&own.errand).take();
                let Some((view, runaway)) = errand else {
                    std::thread::park();
                    continue;
                };
                let id = runaway.id;
                let _ = send(&settings, &view, runaway);
                *lock(&own.done) = id;
                own.changed.notify_all();
            }
        })?;
        courier.thread.get_or_init(|| thread.thread().clone());
        Ok(courier)
    }

    /// Has `runaway` sent, and waits a while for that unless it is a warning. It neither
    /// allocates nor frees.
    pub fn send(&self, view: Arc<View>, runaway: Runaway) {
        let id = runaway.id;
        std::mem::forget(lock(&self.errand).replace((view, runaway)));
        self.thread.get().into_iter().for_each(Thread::unpark);
        let patience = if id == 0 { Duration::ZERO } else { PATIENCE };
        let _ = self.changed.wait_timeout_while(lock(&self.done), patience, |done| *done != id);
    }
}

/// Returns once every other holder that is up has confirmed it.
fn send(settings: &Settings, view: &View, runaway: Runaway) -> Result<()> {
    let me = view.find(&settings.credentials.name);
    let holders = view.slot(runaway.role.slot(view.slot_count())).up;
    let others = view.succession().iter().filter(|peer| !holders.contains(peer)).take(BYSTANDERS);
    let address = |&peer: &_| view.endpoint(peer).filter(|_| Some(peer) != me);
    let mut awaited: Vec<Endpoint> = holders.iter().filter_map(address).collect();
    // A report may follow a warning at any time.
    let patience = if runaway.is_warning() { PATIENCE / 2 } else { PATIENCE };
    let kind = RequestKind::SetAside(runaway.clone());
    let request = Request { priority: u16::MAX, ..Request::new(OpId(1), kind) };
    let frame = Frame::new(Sender::default(), &request, Bytes::new());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let Settings { credentials, site, advertise, limits, .. } = settings.clone();
        let credentials = lock(&RENEWED).clone().unwrap_or(credentials);
        let unused = listen((settings.listen.ip(), 0).into())?;
        let mut links = Links::of_peer(&credentials, site, advertise, unused, limits)?;
        // Only a process that a view has listed runs methods.
        links.set_claim(Claim { was_admitted: true, ..Claim::default() });
        for to in awaited.iter().copied().chain(others.filter_map(address)) {
            links.send(Outgoing { to, lane: Lane::Control, frame: frame.clone() });
        }
        let mut arrivals = Vec::new();
        let round = |cx: &mut std::task::Context| {
            links.poll(cx, &mut arrivals);
            for from in arrivals.drain(..).filter_map(confirmation) {
                awaited.retain(|&holder| holder != from);
            }
            links.flush();
            match awaited.is_empty() {
                true => Next::Exit(()),
                false if links.is_busy() => Next::Again,
                false => Next::Wait(Some(links.deadline())),
            }
        };
        Ok(tokio::time::timeout(patience, drive(round)?).await?)
    })
}

fn confirmation(arrival: Arrival) -> Option<Endpoint> {
    let Arrival::Frame { from, frame, .. } = arrival else { return None };
    let envelope = frame.open().ok().filter(|envelope| envelope.protocol == Protocol::Answer)?;
    matches!(envelope.message(), Ok(Answer { op: OpId(1), response: Response::Pong, .. }))
        .then_some(from)
}
