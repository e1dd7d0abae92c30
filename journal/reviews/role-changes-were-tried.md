# The changes to roles were tried by someone who wrote none of them

Tried: [steps that take their input](../decisions/roles/steps-take-their-input.md), [turns that wait for a newer build](../decisions/roles/turns-that-would-lose-fields-wait.md), [timers](../bugs/roles/timers-and-wrong-clocks.md) and [blocked roles](../bugs/checks/healthy-beside-blocked-roles.md).
Each case was aimed at the code behind a promise. Tests are in the engine's `starts.rs`, `moves.rs` and `races.rs`.

## Found and mended

| Find | Cause | Mend |
|---|---|---|
| Calls answered wrongly after a rollback | [They overtook an `on_start` that had to wait](../bugs/roles/calls-overtook-a-refused-on-start.md) | The role halts, and is `blocked` |
| A new build's step only looked at a record, and after a rollback the call sent its parts and lost the field | Only a build that lacks the field marked the record as still held | Any build marks a step that has an input, writes nothing and returns no object |
| A call ended with `1` though its step had got `true` | In a `Value`, both had one sum | Flags and characters have marks of their own |

For the second, counting every step of a newer build as one that only looks was considered. It would park each call that had stored its record and then went on.

## What held

- 160 drawn calls that race up to 40 others against nested timeouts, through `buffer_unordered`, `select_all`, `select_biased!` and `join_all`, with floats as inputs, failovers and repeats. Half met a replay that differed for 20 ms. Each ended as one run, none parked for another cause, and no timer was left.
- 29 turns of an old build on records in tagged and untagged enums, newtypes, tuples, deques, hash tables, and maps of lists and options. Sorting, swapping, rekeying and adding were taken, and each overwrite waited, but after a `drop_rest`.
- The fields of the stored structs were compared with those of all five releases. The catalog has lost three since `5c587b5d`, but nothing replaces its value. Lanternway's lost ones lie in a map that it no longer reads.
- On live peers: a clock that was a year ahead stopped 0 of 8 timers, a suspended receiver got one old tick, and an outage shifted later ticks by 1 ms.
- On live peers, a build that added a step parked a call, and `status` named the role and the step. A rollback past a migration turned it `blocked` at the eighth of twelve peers. A build whose write method panics leaves it `healthy`, since that is the method's own outcome.
- `an_honest_role_replays_in_another_process` had failed once, while the disk was full. It writes a trace of 31 MB to a temporary file. Two more processes wrote the very same bytes, and no other cause was found.

## A move in two parts

One step returns a record's values, a call stores them elsewhere, and a later step deletes the record. On an old build the copy lacks the newer fields, and each part is allowed by itself. Two plain calls do the same.

A mend was built: a step that had read such a record marked its result, and the call then parked at the deletion. Its tests passed, and it was taken out again, because the harm is done at the copy.
The newer build that resumes the call deletes the original just the same. So the mend put the loss off, and parked every sound call that reads a job's values and deletes the job at its end. Refusing all deletions fails likewise.

Only refusing the copy would help. It looks like any report on a record, so no old build could read such a record and then store or send anything. That is the rule under which 54% of sound turns waited. This stays a known issue.

## What else is left

- A step of a newer build that is given a record and writes anything counts as having kept it, as a role does that it is sent to.
- A copy is known by the names that it writes, so one that `skip_serializing_if` gives other names passes for a new record. The original stays whole.
- `drop_rest` on a clone gives up the original's fields too, so that may then be overwritten.

## Where the manual misled

It now says each of these. `select!` draws its order at random, which a replay can't repeat. A `timeout` starts when it is awaited, unlike other operations. A timer's method may run before `now_ms()` reaches its time. A value with over 256 different fields can gain none while a call has it as input.
The compiler's error for a step that captures named the variable and gave the line to write, and following it was enough to port a program of the last release.
