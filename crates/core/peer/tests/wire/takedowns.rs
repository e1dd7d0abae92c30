//! A takedown beside an async call that has read the chunk, and needs it to resume.

use crate::fabric::{CLIENT, Fabric, PEERS, endpoint};
use selvedge_role::{Call, Control, Flow, Registry, Result, reject, role, stored};
use selvedge_types::net::{Access, Frame, Protocol, Sender};
use selvedge_types::operation::{Failure, Operation, Order};
use selvedge_types::request::{Answer, Refusal, Request, RequestKind, Response};
use selvedge_types::{Bytes, Duration, Hash, OpId, RoleId, file};
use std::task::{Context, Poll, Waker};
use std::{cell::RefCell, future::ready, pin::pin};

const SECRET: &[u8] = b"these bytes are about to be taken down";

#[stored(crate = selvedge_role)]
#[derive(Default)]
struct Reader {
    read: usize,
}

/// The fabric's peers announce this kind.
#[role(kind = "list", crate = selvedge_role)]
impl Reader {
    pub async fn ponder(cx: Flow<'_, Self>, hash: Hash) -> Result {
        let chunk = cx.get(hash).await?.ok_or(reject("absent"))?;
        cx.sleep(Duration::from_secs(60)).await?;
        cx.step_with("count", chunk.len(), |me, _, bytes| {
            me.read += bytes;
            Ok(())
        })
    }

    pub fn read(&self) -> usize {
        self.read
    }
}

fn restart(fabric: &mut Fabric) {
    (0..PEERS - 1).for_each(|node| fabric.start(node));
    fabric.wait(8);
}

fn run(fabric: &mut Fabric, operation: Operation) -> OpId {
    let op = fabric.submit(operation);
    fabric.wait(1);
    op
}

/// As a client or a gateway does it. A peer that does not answer gets a second for that.
fn take_down(fabric: &mut Fabric) -> std::result::Result<(), Failure> {
    let fabric = RefCell::new(fabric);
    let execute = |operation| {
        let mut fabric = fabric.borrow_mut();
        let op = run(&mut fabric, operation);
        ready(fabric.outcome(op).cloned().unwrap_or(Err(Failure::Unknown("no answer".into()))))
    };
    let lent = async {
        let view = fabric.borrow().peers[0].as_ref().unwrap().view().unwrap().clone();
        view.find_lent(execute, [std::future::pending(), std::future::pending()]).await
    };
    let taken = pin!(file::take_down_chunk(Hash::of(SECRET), execute, lent));
    match taken.poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(outcome) => outcome,
        Poll::Pending => panic!("every operation has ended"),
    }
}

/// The names of the files that have the chunk.
fn copies(fabric: &Fabric) -> Vec<&str> {
    let files = fabric.disks.iter().flat_map(|disk| disk.files());
    let has_it = |bytes: &[u8]| bytes.windows(SECRET.len()).any(|it| it == SECRET);
    files.filter(|(_, bytes)| has_it(bytes)).map(|(name, _)| name.as_str()).collect()
}

fn taken_down_beside_a_call() -> Fabric {
    let (mut fabric, hash) = (Fabric::new(1), Hash::of(SECRET));
    (fabric.tuning, fabric.most_deliveries) = (Default::default(), usize::MAX);
    fabric.registry = Registry::default().with_role::<Reader>();
    restart(&mut fabric);
    run(&mut fabric, Operation::Put { bytes: Bytes::from_static(SECRET), fence: None });
    run(&mut fabric, Reader::at("a").ponder(hash).into_operation().unwrap());
    let answer = take_down(&mut fabric);
    assert!(matches!(&answer, Err(Failure::Gone(why)) if why.contains("list/a")), "{answer:?}");
    fabric.wait(20);
    let left = copies(&fabric);
    assert!(!left.is_empty() && left.iter().all(|it| it.starts_with("roles-")), "{left:?}");
    let names_both = |it: &&String| it.contains(&hash.to_string()) && it.contains("list/a");
    assert_eq!(fabric.warnings.iter().filter(names_both).count(), 3, "each holder says so once");
    fabric
}

#[test]
fn a_call_outlives_the_takedown_of_its_chunk_and_the_bytes_go_when_it_ends() {
    let mut fabric = taken_down_beside_a_call();
    restart(&mut fabric);
    fabric.wait(45);
    let op = run(&mut fabric, Reader::at("a").read().into_operation().unwrap());
    assert_eq!(Call::decode_outcome(fabric.outcome(op).unwrap().clone()), Ok(SECRET.len()));
    assert_eq!(copies(&fabric), [""; 0]);
    assert_eq!(take_down(&mut fabric), Ok(()));
}

#[test]
fn deleting_the_role_erases_the_chunk_that_its_call_has() {
    let mut fabric = taken_down_beside_a_call();
    run(&mut fabric, Control::Delete.operation(RoleId::new("list", "a").unwrap()));
    fabric.wait(8);
    assert_eq!(copies(&fabric), [""; 0]);
    assert_eq!(take_down(&mut fabric), Ok(()));
}

/// What a holder says to a client that has no router.
fn ask(fabric: &mut Fabric, holder: usize, access: Access, request: Request) -> Response {
    let frame = Frame::new(Sender::default(), &request, Bytes::new());
    fabric.receive(holder, endpoint(CLIENT), access, frame);
    let mut responses = Vec::new();
    for _ in 0..1000 {
        fabric.step(&mut |_, packet| {
            let envelope = packet.frame.open().unwrap();
            if packet.to == CLIENT && envelope.protocol == Protocol::Answer {
                let Answer { op, response, .. } = envelope.message().unwrap();
                responses.extend((op == request.op).then_some(response));
            }
        });
    }
    let [response] = &responses[..] else { panic!("{responses:?}") };
    response.clone()
}

/// A reader counts the takedowns that its view no longer lists, as after an upgrade from rules 2.
#[test]
fn a_holder_whose_view_lacks_takedowns_that_the_reader_knows_of_serves_nothing() {
    let is_refused = |bug, takedowns| {
        let (mut fabric, hash) = (Fabric::new(1), Hash::of(SECRET));
        fabric.bug = bug;
        restart(&mut fabric);
        run(&mut fabric, Operation::Put { bytes: SECRET.into(), fence: None });
        let holds = |&node: &usize| fabric.peers[node].as_ref().is_some_and(|it| it.holds(&hash));
        let (holder, get) = ((0..PEERS - 1).find(holds).unwrap(), RequestKind::Get(hash));
        let request = Request { priority: u16::MAX, takedowns, ..Request::new(OpId(1000), get) };
        ask(&mut fabric, holder, Access::Read, request) == Response::Refused(Refusal::CatchingUp)
    };
    assert!(is_refused(None, 1) && !is_refused(None, 0));
    assert!(!is_refused(Some("old-view-serves-takedowns"), 1));
}

#[test]
fn a_holder_gives_the_record_of_a_files_parts_only_to_an_admin() {
    let (mut fabric, hash) = (Fabric::new(1), Hash::of(SECRET));
    restart(&mut fabric);
    run(&mut fabric, Operation::Put { bytes: SECRET.into(), fence: None });
    run(&mut fabric, Operation::Order(Order::TakeDown(file::guard_of(hash))));
    let holds = |&node: &usize| fabric.peers[node].as_ref().is_some_and(|it| it.holds(&hash));
    let holder = (0..PEERS - 1).find(holds).unwrap();
    let request = |kind| Request { priority: u16::MAX, ..Request::new(OpId(1000), kind) };
    let cached = RequestKind::GetCached { hash, homes: 1, may_fetch: true };
    for kind in [RequestKind::Get(hash), RequestKind::Confirm(hash), cached] {
        let response = ask(&mut fabric, holder, Access::Write, request(kind));
        assert!(matches!(response, Response::Refused(Refusal::Forbidden(_))), "{response:?}");
    }
    assert_eq!(
        ask(&mut fabric, holder, Access::Admin, request(RequestKind::Get(hash))),
        Response::Chunk
    );
}
