//! An effect that can't end holds up only those that must follow it.

use crate::fabric::{Fabric, PEERS};
use selvedge_peer::Input;
use selvedge_role::{Call, Flow, Registry, Result, role, stored};
use selvedge_types::operation::{Done, Operation};
use selvedge_types::{Bytes, Hash, MAX_CHUNK_BYTES, OpId, net::Protocol};

#[stored(crate = selvedge_role)]
#[derive(Default)]
struct Clerk {
    reads: u32,
}

/// The fabric's peers announce this kind.
#[role(kind = "list", crate = selvedge_role)]
impl Clerk {
    pub async fn has(cx: Flow<'_, Self>, hash: Hash) -> Result<bool> {
        let chunk = cx.get(hash).await?;
        cx.step_with("count", chunk.is_some(), |me, _, is_there| {
            me.reads += 1;
            Ok(is_there)
        })
    }

    pub fn reads(&self) -> u32 {
        self.reads
    }

    pub async fn book(cx: Flow<'_, Self>, amount: u32) -> Result<u32> {
        cx.outside("database", &amount).await
    }
}

fn fabric() -> Fabric {
    let mut fabric = Fabric::new(1);
    (fabric.tuning, fabric.most_deliveries) = (Default::default(), usize::MAX);
    fabric.registry = Registry::default().with_role::<Clerk>();
    (0..PEERS - 1).for_each(|node| fabric.start(node));
    fabric.wait(8);
    fabric
}

fn call<T>(fabric: &mut Fabric, call: Call<T>) -> OpId {
    fabric.submit(Operation::Call { invocation: call.into_invocation().unwrap(), key: None })
}

fn reply(fabric: &Fabric, op: OpId) -> Option<&[u8]> {
    match fabric.outcome(op)? {
        Ok(Done::Reply { result: Ok(reply), .. }) => Some(reply),
        other => panic!("{other:?}"),
    }
}

#[test]
fn chunk_reads_that_get_no_answer_hold_up_no_others() {
    for (stuck, seconds) in [(1, 1), (40, 45)] {
        let (mut fabric, lost) = (fabric(), Hash::of(b"no holder hears of this"));
        fabric.net.loses = Box::new(move |packet| {
            packet.frame.open().unwrap().protocol != Protocol::Replication
                && packet.frame.head.windows(32).any(|it| it == lost.0)
        });
        let first = call(&mut fabric, Clerk::at(0).has(lost));
        (1..stuck).for_each(|_| _ = call(&mut fabric, Clerk::at(0).has(lost)));
        fabric.wait(seconds);
        assert!(!matches!(fabric.outcome(first), Some(Ok(_))), "the read is not stuck");
        for byte in 0..20 {
            let op = call(&mut fabric, Clerk::at(0).has(Hash::of(&[byte])));
            fabric.wait(1);
            assert_eq!(reply(&fabric, op), Some(&b"false"[..]), "read {byte} beside {stuck}");
        }
        fabric.net.loses = Box::new(|_| false);
        fabric.wait(60);
        let op = call(&mut fabric, Clerk::at(0).reads());
        fabric.wait(1);
        assert_eq!(reply(&fabric, op), Some((stuck + 20).to_string().as_bytes()));
    }
}

#[test]
fn an_answer_that_is_too_large_fails_no_method_and_lets_no_effect_overtake() {
    let mut fabric = fabric();
    let ops = [1, 2].map(|amount| call(&mut fabric, Clerk::at(0).book(amount)));
    let mut asked = Vec::new();
    for answer in [vec![b'7'; MAX_CHUNK_BYTES + 1], b"10".into(), b"20".into()] {
        fabric.wait(2);
        let (node, op, effect) = fabric.outside.pop().unwrap();
        asked.push(effect.payload);
        let result = Ok(Bytes::from(answer));
        fabric.give(node, Input::Outside { op, result });
    }
    fabric.wait(1);
    assert_eq!(asked, ["1", "1", "2"]);
    assert_eq!(ops.map(|op| reply(&fabric, op)), [Some(&b"10"[..]), Some(b"20")]);
    assert!(fabric.warnings.iter().any(|it| it.contains("a resource is asked again")));
}
