# Steady CI

**The problem.** Four of five full runs in a row failed, each for one or two tests that passed alone. `.ci/run` started everything at
once: live peers with limits of 10 s ran beside some 500 threads of modelled tests, a release build and the units' model checks, at a
load average of up to 200. [Niceness](../../bugs/checks/tests-beside-each-other.md) had not been enough, since 500 threads at 19 still
weigh as much as seven others, and the build and the model checks had none. A failure left no `status` and no logs.

## What it does

1. It builds the tests and the release program, and runs nothing meanwhile.
2. Live test programs get half of the cores, one program for four cores and four tests in each. As root, each has a network namespace.
3. Modelled tests, the sweep and the lints get the other half, longest first, and all cores once the live tests are over.
4. Under eight cores, the steps run one at a time.

Cargo's `runner` places each program by its package, since `cargo test --lib` runs model checks and live tests in one call. Choosing
packages with `-p` would resolve other features, and build the core again. Without root there is no namespace: in a user namespace the tests would
take themselves for root, and try to mount disks.

No limit has changed, and nothing is retried. A failed test of a fabric prints `status` and the ends of its logs, and keeps them whole in `target/tmp/failed`.
A restarted peer's log used to be thrown away. A test that failed while a restarted peer was paused would have waited for ever for that peer's end.

**Not chosen.** `cargo nextest` has groups of tests, but three programs have no harness, and it is not the command that users run.

## Fewer slots

The Rust tests' fabrics have 1,024 slots, through `up --slots`. At 65,536, one start had taken 48 s of a test's 120. The default is still started by
`program`'s `live` tests, by one test of `status`, and by the Python tests.

## Causes that were found by reading

Neither was seen to fail.

- Tests of `host` asked the kernel for a TCP port and let it go. A peer needs the same UDP port, which any client's socket could take before a start or
  between two, and a host's second peer needs the next port, which nobody had looked at. They now take ports below the kernel's range.
- Tests of stops took a sleep of 0.5 s, or nothing, as proof that an upload had begun. They now also wait for the answer to a later request.

## Starvation, on purpose

Starvation by accident had found [two](../../bugs/network/a-confirmation-never-gained-priority.md) [bugs](../../bugs/network/a-read-never-gained-priority.md).
`5c587b5d` has both, and `954cd35a` neither.

**In the simulator** a verdict is the same on any machine. Three peers got 240 requests in two minutes, on eight seeds:

| Each peer's part of a core | Failed at `5c587b5d` | At `954cd35a` |
|---|---|---|
| 1/40 | 0 | 0, with a p99 of up to 2.1 s |
| 1/50 | 2 | 0, with a p99 of up to 8.8 s |
| 1/60 | 15 | 13 |
| 1/70 | 73 | 50 |
| 1/100, one seed | It never starts | The same |

The guess that this would show the bugs was wrong: no quota tells the builds apart with any margin. The first row is kept as a test.

**Live,** three peers are stopped and continued in turn, while three users repeat `put --pin`. Signals need no root, as a control group would.
The peers have little to do, so their lateness comes from the pauses and hardly from the machine. Each figure is one run of 40 to 50 s, on four cores that were also compiling:

| Each peer runs for | Refused as overloaded at `5c587b5d` | At `954cd35a` | Its slowest command |
|---|---|---|---|
| 20 ms in 100 | 0 of 283 | 0 of 312 | 1.7 s |
| 20 ms in 200 | 9 of 31 | 0 of 147 | 3.8 s |
| 10 ms in 200 | | 0 of 144 | 1.5 s |
| 20 ms in 400 | | 0 of 93 | 1.9 s |

`starved_peers_refuse_no_lone_command_and_keep_what_they_took` has the second row, so half of its quota would still do. It judges no time.
