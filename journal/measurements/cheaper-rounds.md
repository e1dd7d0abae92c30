# What a wake-up costs, once frames go direct

## The problem

With bodies and clients on datagrams, a request of the main job still took the peers 630 µs and 3.4 rounds of the event loop.
The minimal program of [the roofline](../decisions/views/direct-datagrams.md#the-roofline) needs 298. This profile is of 48 peers, with 37 requests a second each, on the ordinary network.

| Share | Work |
|---|---|
| 62% | The event loop outside the kernel, in 1,011 functions, of which none has 2.5% |
| 13% | Sending. Two fifths of that wakes the emulated network |
| 10% | The disk threads, half of it in syncs |
| 8% | Waiting and receiving |

A function that only pops an empty queue has 0.2%, or a third of a microsecond in each round. So a round pays for each function and each line of memory
that it touches at all, and hardly for touching them again. The machine, an EPYC VM, has no counters to say which cache is cold.

## Trials

Fabrics of 20 peers ran at the same moment, on four cores of a busy machine. Each figure is one run unless more are given, and 3% is noise.

| Trial | Peers' CPU | Verdict |
|---|---|---|
| Link-time optimisation of the whole program | −12%, −10%, −13% | Kept, for the installed program |
| Code at a fixed address | −10%, −8% | Dropped. A program that parses strangers' packets should keep its random layout |
| The sampled functions linked side by side | −4% | Dropped: a list of mangled names goes stale with each edit |
| Code in huge pages | 0% | Dropped |
| The heap in huge pages | −5% | Dropped: 22 MB more for each peer |
| mimalloc never gives memory back | +2%, with 1.0 page faults a request for 2.7 | Dropped |
| glibc's allocator, with high thresholds | −1%, with 0.4 faults | Dropped |
| Prefetching the whole peer's struct as a round begins | +4% | Dropped |

The first guess was that misses of the TLB led, since a VM makes them dear. Huge pages say otherwise.

Without link-time optimisation, 57% of the program's calls go through a table that is private to each process. That may be why it and a fixed address gain alike.
It took 12.3 CPU-minutes for one program against 10.9, and 6 minutes of the clock against 3 on four cores, since its last step has one thread.
Each further program would repeat that step, which is why [it left `release`](../decisions/tools/quick-builds.md). So it is set in `crates/selvedge/.cargo/config.toml`, which
`cargo install --path` reads. `cargo build --release` at the root does not get it, and `--profile dist` does.

## Touching less

Three changes together took 9% off, without link-time optimisation: 543 µs to 495, 750 to 681, and 612 to 562. Each one's part is from the profiles, as none was timed alone.

- **The data plane dozes.** Its flush, notices and deadline had about 8% of the profile, and a beat, a witness or a cached read gives them no work.
  A flag that each input must remember to set would sooner or later be forgotten. So any mutable borrow wakes it, and the few exceptions are in one file.
  It also wakes at its deadline, and at the first input after 100 ms, for work that sets no timer. The boot record is still checked after every input.
- **Parity uses vector instructions.** Multiplying fell from 1.1 to 1.6% of the profile to 0.6%.
- **A fault switch with no network fault is passed by.** It looked up each sender's site, and copied and queued each packet.
  That is a cheaper emulation, and no real peer gains.

## Against the last release

`c3c84a17`, as `cargo install` builds it, ran at the same moment as `ef8cb30d`: 32 peers in four sites, seeds 1 to 3, with no fault and no failed request.
This compares whole builds, with direct bodies and clients' datagrams. With four sites more traffic stays at home than in the main job.

| For each request | `ef8cb30d` | `c3c84a17` |
|---|---|---|
| Peers, µs | 900, 899, 918 | 641, 679, 612: **1.4 times** the requests, where the goal is 3 |
| Clients, µs | 195, 192, 196 | 226, 229, 216 |
| Context switches | 10.9, 10.3, 10.7 | 7.4, 7.3, 7.1 |
| kB between sites | 11.0, 10.3, 11.3 | 12.5, 12.1, 11.3 |
| Chunk writes' p99 in the median second, ms | 125, 115, 126 | 151, 130, 139 |

## Not built

| Option | Most that the profile allows | Why not |
|---|---|---|
| Logs written in place | 2% for syncing lengths, and 2% for the hand-offs | Recovery would have to find a log's end without its length. A write can also wait for a stalled disk, so it can't run on the loop |
| An event loop without tokio | 5% | Every HTTP request would cross threads twice |
| A profile-guided build | 7%, measured earlier | `cargo install` would need a stored profile, which fits one compiler and one source |
| Site pings that leave on another wake-up | About 5 of 125 wake-ups a second | They set the time to fail over |
