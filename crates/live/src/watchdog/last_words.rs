//! Sends a report over new links, since the peer's own are stuck with its event loop.

use crate::Settings;
use anyhow::Result;
use selvedge_links::{Arrival, Links, Next, drive, listen};
use selvedge_types::net::{Endpoint, Frame, Lane, Outgoing, Protocol, Sender};
use selvedge_types::operation::Runaway;
use selvedge_types::request::{Answer, Request, RequestKind, Response};
use selvedge_types::{Bytes, OpId};
use selvedge_view::View;

/// So many other peers are told too. They pass it on to holders that can't be dialled from here.
const BYSTANDERS: usize = 2;

/// Returns once every other holder that is up has confirmed it.
pub fn send(settings: &Settings, view: &View, runaway: Runaway) -> Result<()> {
    let me = view.find(&settings.credentials.name);
    let holders = view.slot(runaway.role.slot(view.slot_count())).up;
    let others = view.succession().iter().filter(|peer| !holders.contains(peer)).take(BYSTANDERS);
    let address = |&peer: &_| view.endpoint(peer).filter(|_| Some(peer) != me);
    let mut awaited: Vec<Endpoint> = holders.iter().filter_map(address).collect();
    let request =
        Request { priority: u16::MAX, ..Request::new(OpId(1), RequestKind::SetAside(runaway)) };
    let frame = Frame::new(Sender::default(), &request, Bytes::new());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let Settings { credentials, site, advertise, limits, .. } = settings.clone();
        let unused = listen((settings.listen.ip(), 0).into())?;
        let mut links = Links::of_peer(&credentials, site, advertise, unused, limits)?;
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
        drive(round)?.await;
        Ok(())
    })
}

fn confirmation(arrival: Arrival) -> Option<Endpoint> {
    let Arrival::Frame { from, frame, .. } = arrival else { return None };
    let envelope = frame.open().ok().filter(|envelope| envelope.protocol == Protocol::Answer)?;
    matches!(envelope.message(), Ok(Answer { op: OpId(1), response: Response::Pong, .. }))
        .then_some(from)
}
