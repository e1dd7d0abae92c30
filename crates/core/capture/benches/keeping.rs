//! What keeping a turn adds to it.

use selvedge_capture::{Histories, Logged, note_input};
use selvedge_role::{Env, Input, Machine};
use selvedge_types::request::CallId;
use selvedge_types::{Bytes, Generation, Incarnation, Pos, Probe, Rng, RoleId};
use std::time::Instant;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    for (roles, bytes) in [(3, 100), (1000, 100), (100_000, 100), (3, 10_000), (3, 500_000)] {
        let roles = Vec::from_iter((0..roles).map(|name| RoleId::new("list", name).unwrap()));
        let (args, writes) = (&Bytes::from(vec![1; bytes]), &Bytes::from(vec![1; bytes + 80]));
        let (mut histories, mut given, mut rng) = (Histories::new(1 << 40), vec![], Rng::new(1));
        let (generation, probe, turns) = (Generation(1), &Probe::default(), (2 << 28) / bytes);
        let began = Instant::now();
        for index in 0..turns as u64 {
            let (role, seed) = (&roles[rng.below(roles.len() as u64) as usize], rng.u64());
            let wall_ms = 1_900_000_000_000 + index;
            let env =
                Env { role, generation, wall_ms, seed, state_bytes: index, probe, client: None };
            let machine =
                Machine { steady_ms: index, has_memory: true, process: Incarnation(seed) };
            let id = &CallId::Session { stamp: wall_ms, session: seed, seq: index };
            note_input(&mut given, machine, &env, &Input::Call { id, method: "append", args });
            let record = Logged { pos: Pos { generation, index }, writes, replaced: &[] };
            histories.push(role, record, &given, false);
            histories.trim(role, |_| Default::default());
        }
        let each = began.elapsed().as_nanos() / turns as u128;
        println!("{} roles, arguments of {bytes} bytes: {each} ns a turn", roles.len());
    }
}
