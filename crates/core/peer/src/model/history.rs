//! What the clients asked and were told, and whether it could all be true.

use super::Step;
use alloc::{format, string::String, vec, vec::Vec};
use selvedge_types::operation::{Done, Failure, Invocation, Operation, Outcome};
use selvedge_types::{Bytes, Fence, Generation, Hash, OpId, PinId, RoleId};
use serde_json::Value;

struct Op {
    step: Step,
    /// The operations that had succeeded when this one began.
    after: Vec<usize>,
    outcome: Option<Outcome>,
}

#[derive(Default)]
pub struct History {
    ops: Vec<Op>,
}

impl Op {
    fn reply(&self) -> Option<(Generation, Value)> {
        let Some(Ok(Done::Reply { generation, result })) = &self.outcome else { return None };
        Some((*generation, serde_json::from_slice(result.as_ref().unwrap()).unwrap()))
    }

    fn values(&self) -> Option<Vec<u8>> {
        serde_json::from_value(self.reply()?.1.get("values")?.clone()).ok()
    }

    fn index(&self) -> Option<usize> {
        Some(self.reply()?.1.get("index")?.as_u64()? as usize)
    }

    /// The fewest values that the list has once this operation has ended.
    fn length(&self) -> Option<usize> {
        self.index().map(|index| index + 1).or(self.values().map(|values| values.len()))
    }
}

impl History {
    pub fn list() -> RoleId {
        "list/0".parse().unwrap()
    }

    pub fn actor() -> RoleId {
        "actor/0".parse().unwrap()
    }

    pub fn begin(&mut self, step: Step) -> (usize, OpId, Operation) {
        let invoke = |role, method: &str, args: String| Invocation {
            role,
            method: method.into(),
            args: args.into(),
        };
        let put = |chunk, fence| Operation::Put { bytes: Bytes::from(vec![chunk]), fence };
        let (client, operation) = match step {
            Step::Put(client, chunk) => (client, put(chunk, None)),
            Step::FencedPut(client, chunk, generation) => (
                client,
                put(
                    chunk,
                    Some(Fence { role: History::actor(), generation: Generation(generation) }),
                ),
            ),
            Step::PinnedPut(client, chunk, pin) => {
                let (bytes, pin) = (Bytes::from(vec![chunk]), PinId(pin));
                (client, Operation::PutPinned { bytes, pin, fence: None })
            }
            Step::Get(client, chunk) => (client, Operation::Get(Hash::of(&[chunk]))),
            Step::Append(client, value) => {
                let invocation =
                    invoke(History::list(), "append", format!(r#"{{"value":{value}}}"#));
                (client, Operation::Call { invocation, key: None })
            }
            Step::Read(client) => {
                (client, Operation::Query(invoke(History::list(), "read", r#"{"from":0}"#.into())))
            }
            Step::Act(client) => (
                client,
                Operation::Call {
                    invocation: invoke(History::actor(), "act", "{}".into()),
                    key: None,
                },
            ),
            Step::Acts(client) => {
                (client, Operation::Query(invoke(History::actor(), "acts", "{}".into())))
            }
            _ => unreachable!("{step:?} is no request"),
        };
        let after = (0..self.ops.len()).filter(|&op| self.succeeded(op)).collect();
        self.ops.push(Op { step, after, outcome: None });
        (client, OpId(self.ops.len() as u64 - 1), operation)
    }

    pub fn end(&mut self, op: OpId, outcome: Outcome) {
        self.ops[op.0 as usize].outcome = Some(outcome);
    }

    pub fn outcome(&self, op: usize) -> Option<&Outcome> {
        self.ops[op].outcome.as_ref()
    }

    pub fn succeeded(&self, op: usize) -> bool {
        matches!(self.outcome(op), Some(Ok(_)))
    }

    /// Whether the last `count` operations succeeded.
    pub fn ends_well(&self, count: usize) -> bool {
        (self.ops.len() - count..self.ops.len()).all(|op| self.succeeded(op))
    }

    /// The values that the read numbered `op` gave.
    pub fn values(&self, op: usize) -> Option<Vec<u8>> {
        self.ops[op].values()
    }

    pub fn check(&self) -> Result<(), String> {
        let reads: Vec<Vec<u8>> = self.ops.iter().filter_map(Op::values).collect();
        let list = reads.iter().max_by_key(|values| values.len()).cloned().unwrap_or_default();
        let twice = |(index, value)| list[..index].contains(value);
        if !reads.iter().all(|values| list.starts_with(values))
            || list.iter().enumerate().any(twice)
        {
            return Err(format!("the reads {reads:?} are not of one list of distinct values"));
        }
        for op in &self.ops {
            let wrong = |what: &str| Err(format!("{:?} {what}: {:?}", op.step, op.outcome));
            if let Step::Append(_, value) = op.step {
                if op.index().and_then(|index| list.get(index)).is_some_and(|found| *found != value)
                {
                    return wrong("was replaced");
                }
                if matches!(op.outcome, Some(Err(Failure::Refused { .. }))) && list.contains(&value)
                {
                    return wrong("was refused and took effect");
                }
            }
            for earlier in op.after.iter().map(|&index| &self.ops[index]) {
                let stale = match (earlier.step, op.step, &op.outcome) {
                    (
                        Step::Put(_, put) | Step::FencedPut(_, put, _),
                        Step::Get(_, got),
                        outcome,
                    ) => put == got && *outcome == Some(Ok(Done::Absent)),
                    (Step::FencedPut(.., high), Step::FencedPut(.., low), Some(Ok(_))) => {
                        low < high
                    }
                    _ => op
                        .index()
                        .or(op.length())
                        .zip(earlier.length())
                        .is_some_and(|(saw, had)| saw < had),
                };
                if stale {
                    return wrong(&format!("ignored {:?}", earlier.step));
                }
            }
        }
        Ok(())
    }
}
