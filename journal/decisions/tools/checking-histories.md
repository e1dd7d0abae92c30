# Checking histories

## The problem

The main scenario makes 9,000,000 requests. About 2,400,000 are on lists, and the hottest list takes well over 100,000 of them. The same checkers must judge that run, a sweep's run that costs about 40 ms in all, and records merged from hosts whose clocks differ. They must not trust the protocols: a checker that asks a peer whether it owns a role finds only the bugs that the peer knows about.

## Linearizability

| Option | Cost | Verdict |
|---|---|---|
| Search the orders of overlapping requests, as general checkers do | Exponential in the overlap. With a 100 ms round trip the hottest list has hundreds of requests open at once, and an append whose outcome is unknown stays open for ever. | Not built. |
| Build a dependency graph and look for cycles | Near linear, but needs a graph with an edge or more for each request. | Not built. It pays for transactions over several keys, and we have none. |
| Let the replies name the order, and sort | One sort a list | Chosen. |

Every appended value is unique and names the request that wrote it, an append returns its index, and a read returns the length. So only one order is possible: the append that made the length n, then the reads of n. What is left to check is that all replies and the final list agree on each index, and that no request ended before one earlier in that order was sent. An append with an unknown outcome takes part only if its value was seen. The stated clock error is added to each end time, so a stale read inside that error is missed, and none is invented.

The whole report for 9,000,000 requests, with exact percentiles, took 3.6 s and 4.2 s in two runs on a machine at a load average of about 90 on 32 cores (`cargo run --release -p selvedge-scenario --example cost scenarios/lanternway.toml`). Those runs have no faults and no read-back. That made histograms unnecessary.

## The load

A request's record is 24 bytes, and a role's reply adds 24. A chunk's body is a salt, its number and a cut from one pool of noise, so checking a read is a comparison of bytes that shares nothing with the router's hash check.

Sites share no state, so that they can run on different threads and hosts. The price is that `read_recent` reads only what the same site stored. The read-back deals chunks out over all sites to make up for some of that.

The aim was well under 1 µs a request, and it is not shown. The example above took 1.9 and 3.0 µs a request on the busy machine, with its own stand-in fabric included. In the profile that fabric's own function was 21% of the samples, and the generator's three largest were 33%: polling, the Zipf search and the comparison of bodies.

## Wrong guesses

The checkers of wrong answers raised one kind of false alarm, and those of liveness five. Sweeps found them within minutes.

- **Any two holders are a quorum.** A checker of fenced chunk writes counted pairs of holders. During a move a slot has four members, and two pairs need not meet. It was removed; the simulator checks fences against the slot's real configuration.
- **A running majority can decide views.** Two of five dead and one restarted is a majority that rightly waits, because a quorum must hold without the doubted vote.
- **A joiner is a member.** A view refuses a joiner that would leave those who are up no majority.
- **Two live holders can run a role.** After two holders are lost for good, the slot is refilled and has three live holders, but it is incomplete.
- **One lost holder is always within the promise.** Not when another was away past the grace time.
- **A restart happens when it is ordered.** It waits for an orderly stop, and the old process acts until then.

So the rule is lopsided on purpose. No fault excuses a wrong answer. Unavailability is excused by a rule that errs towards excusing, but is still counted in `acknowledged_lost`, and a scenario that stays within the promises can demand zero.

A paused owner counts as not acting. That puts a 4 s pause into `longest_role_gap_ms` though no generation changes, which is what a caller sees.

## What live runs showed

The first live run of `lanternway-small.toml` shared its machine with builds and sweeps, at a load average of 250 on 32 cores. 12% of requests timed out, and the p99 was 26 s. None of 70,962 acknowledged writes was lost and no checker fired, but the report alone could not say whether the fabric or the machine was slow. `longest_send_lag_ms`, 6,365 there, is the sign to look for. Two more runs of the same seed, as the other work eased, failed 0.5% of requests and then none. The last, with the CPUs still 99% busy, had a calm p99 of 999 ms, a storm p99 of 847 ms and a longest role gap of 2.3 s. None of the three measures the fabric's own speed.

The first `up` of 4,000 peers did not serve within 200 s. Its last peer started two minutes after its first, because the early ones used all the CPU looking for a majority, and 3,867 of them tried to propose view 2. `up` and `run` now hold each process until all exist. That is not enough: with it, on the busy machine, 484 of 500 peers served after 30 s. From reading the code, a peer that meets silence greets up to 64 further ranks every 450 ms, each with a TLS handshake, so overload feeds itself. That has not been profiled. Once that search backed off, 500 peers served after 12.4 s, on a machine that was still busy.

## The rules in detail

- `chunk_get`: With no preload it reads what its site has stored, and before that a hash that nobody has.
- In `longest_role_gap_ms`: An owner that is paused or cut off does not count as acting.
- The checkers see what clients sent and got, what was done to the peers, who held each slot, and peers' announcements of views and activations.
- `minority`, on activations: One that began before the cut may still finish, and a frozen peer's waking excuses 3 s.
- A wrong answer is never excused. Unavailable data is, if the faults exceed [what the promises cover](../../../docs/guarantees.md): the run ends with no majority, or two of a slot's holders were lost, or one was lost and another restarted within 30 s of that or stayed away past the grace time. Such writes still count in `acknowledged_lost`, so expecting 0 excuses none.
