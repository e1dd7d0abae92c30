//! Measures a router's own cost for each operation, with peers that answer at once.
//!
//! `cargo run --release -p selvedge-router --example routing`

#[allow(dead_code)]
#[path = "../tests/routing/caller.rs"]
mod caller;

use selvedge_types::operation::{Invocation, Operation};
use selvedge_types::request::{RequestKind, Response};
use selvedge_types::{Bytes, Duration, Generation, Hash, RoleId};
use std::time::Instant;

const COUNT: usize = 500_000;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let bodies: Vec<Bytes> = (0..50_000u32).map(|n| n.to_le_bytes().to_vec().into()).collect();
    let hashes: Vec<_> = bodies.iter().map(|body| Hash::of(body)).collect();
    let roles =
        (0..12_000).map(|number| RoleId::new("list", number)).collect::<Result<Vec<_>, _>>()?;
    let invocation = |n: usize| Invocation {
        role: roles[n % 12_000].clone(),
        method: "m".into(),
        args: Bytes::new(),
    };
    let kinds: [(&str, &dyn Fn(usize) -> Operation); 4] = [
        ("get", &|n| Operation::Get(hashes[n % 50_000])),
        ("put", &|n| Operation::Put { bytes: bodies[n % 50_000].clone(), fence: None }),
        ("call", &|n| Operation::Call { invocation: invocation(n), key: None }),
        ("query", &|n| Operation::Query(invocation(n))),
    ];
    for (peers, sites) in [(3, 1), (4000, 60)] {
        for (name, operation) in kinds {
            let mut caller = caller::Caller::warm(peers, sites, 65_536);
            let mut spent = Duration::ZERO;
            for first in (0..COUNT).step_by(100) {
                let mut requests = Vec::new();
                let start = Instant::now();
                for number in first..first + 100 {
                    caller.submit(operation(number));
                    requests.extend(caller.drain().into_iter().map(|sent| (number, sent)));
                }
                for (number, sent) in requests {
                    let (generation, result) = (Generation(1), Ok(Bytes::new()));
                    let response = match sent.request.kind {
                        RequestKind::Put { .. } => Response::Stored,
                        RequestKind::Call { .. } => Response::Reply { generation, result },
                        RequestKind::Query { .. } => Response::Reading { generation, result },
                        RequestKind::Witness(_) => Response::Sealed(generation),
                        _ => Response::Chunk,
                    };
                    caller.answer_with(&sent, response, bodies[number % 50_000].clone());
                }
                assert_eq!(std::iter::from_fn(|| caller.outcome()).flatten().count(), 100);
                spent += start.elapsed();
            }
            println!("{peers} peers, {name}: {:?} with the peers' decoding", spent / COUNT as u32);
        }
    }
    Ok(())
}
