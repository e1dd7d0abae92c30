# Quick builds

At `ef8cb30d` a clean `cargo build --release` of the workspace took 34.8 minutes of CPU on 32 cores, and `.ci/run` took 20 minutes
of the clock. The aims were a third of that CPU, an edit to a role built in under 5 s, and CI in under 15 minutes.

Unless marked, the other figures here are single runs on four cores of a busy machine. Unchanged code took up to a quarter longer in one run than
in another, so small differences mean nothing, and `ef8cb30d` was not built under the same conditions.

## The release build

| Change | CPU-minutes | Its own gain |
|---|---|---|
| `ef8cb30d`: thin LTO, one codegen unit | 34.8 | |
| No LTO and 16 units, with `peer` split | 15.6 | With LTO, each of six programs generated the code of every library again |
| One codegen unit again; `procfs`, `clap` and SQLite optimised less | 12.3 | One unit takes about a fifth off our crates: `live` 38 s to 24, `local` 45 to 35, `selvedge` 64 to 44. `procfs` took 19 s, and SQLite 58 |
| The command line optimised for size, and more cold crates not at all | 13.7 | `selvedge` went from 44 s to 30. The machine was busier: `aws-lc-sys`, which had not changed, went from 51 s to 64. At the earlier pace this is about 11 |

By these runs the build takes between 0.32 and 0.39 of what it did. `default-members` spares the README's first
command five programs and SQLite, which were 125 s of the 15.6 minutes.

Later both were built on one quiet 32-core machine, once each. A clean release build of the workspace took 13.9 CPU-minutes (103 s) at `c39260df`, and 47.2 (168 s) at `ef8cb30d`.
That is 0.29 of the CPU. Against the first figure of 34.8, from another run, it would be 0.40.

**A wrong guess:** that one codegen unit made the build dear. It makes one crate slower on the clock, but with 16 units each has its own copy of
every inlined function, and all are optimised twice. So `dist` now differs from `release` by LTO alone.

**What did not help.** Lower levels of optimisation save little until the optimiser is off. `couriers` took 23 s at levels 3 and 2, 20 s at 1, 17 s
at `s` and 3.6 s at 0. `view` took 21 s at 3, 22 s at 2 and 4.3 s at 0. So only crates that no request passes through are lowered. `sim`, `local` and `scenario`
are a fifth of the build and stay at 3, since they make the sweeps and the load. A feature to leave them out would have to be on for every user, who needs `sim` and `sweep`.

**What is left** is spread thinly. Of 14 MB of machine code in our libraries, `BTreeMap` is 10%, destructors 9%, sorting 6%, serde's derives 6% and clap's 4%.

## A second look

At `99ceeb72`, `cargo build --release` took 20.2 CPU-minutes. These are single runs on four busy cores, with each call of the compiler timed.
Our crates took 13.0 minutes and the 280 others 5.9. The dearest were `sim` (107 s), `selvedge` (62), `gateway` (61), `local` (54), `view` (51) and `scenario` (45).

| Change | CPU seconds | Verdict |
|---|---|---|
| 16 units for `sim`, `local` and `scenario` | 107 to 131, 54 to 67, and 45 to 45 | Kept, with `couriers`, which was not timed. It costs 3% of the build's CPU, and lets idle cores share its last crates. The gain on the clock is not measured |
| No optimisation for the five crates that parse the gateway's certificate | 21 to 7 | Kept |
| The same for `nom` | 6 to 6 | Dropped |
| `s3s` as a user's own package builds it, at level 3 in 16 units | 22 to 75 | Cargo reads profiles only from the package that it builds, so none of ours reach that |

So the aim of half was missed. A user's own release build was measured at 35 minutes, on another machine. It has neither the single unit nor the
lowered crates, and was not timed again. Two thirds of the cost is our own code, most of which requests pass through.

**Features.** `cargo test -p X` resolves other features than `--workspace`, and builds the core again. Cargo 1.95 ignores `resolver.feature-unification`
outside nightly. A crate that turns on every feature, as a development dependency of all, was not tried: each `-p` would then build every library.
Use `cargo test --workspace --test PROGRAM`, as CI does.

## An edit to a role

| One line of a method, in | Seconds |
|---|---|
| The first role of `docs/roles.md`, outside the workspace | 2.9 to 3.4 |
| The same, with line tables as its only debug information | 2.4 |
| Lanternway under that page's profile | 6.7 to 7.0 |
| The same, with line tables | 4.8 to 5.0 |
| Lanternway with `--release`, which is incremental for that crate | 3.3 to 3.7, where the whole crate takes 17 |

The page now sets line tables. The figures have them only for the edited crate, whose libraries still made a program of 600 MB. A new field rebuilds all that
is generic over the role. With full debug information that took 5.1 s for the first role, and 16 s for Lanternway.

## CI

[A later entry](steady-ci.md) changes how these steps share the cores.

Cargo runs one test program at a time, so each waited for the longest test of the one before: about four minutes in all, without the simulator's. `.ci/run` now calls the
test command once for each program, side by side. Those on modelled time run at a lower priority, so that they do not starve those on real time. `cargo nextest` would
do this too, but users would have to install it, and three test programs have no harness.

The simulator's longest tests ran up to 1,000 seeds on one core, for up to 112 s. They now run the same seeds on all cores.

The sweep shares the tests' build, which has the planted bugs, and clippy runs beside it. The Python checks keep a release build: they are the only checks of the
program that users install, with no debug assertions or planted bugs. The 65 programs of integration tests became 23.

## Dependencies

Parity needs two functions of GF(256). One row over 32 packets of 1,400 bytes:

| Library | Encoding | Verdict |
|---|---|---|
| `reed-solomon-erasure` 6 | 12.9 to 14.5 µs | Not kept since 2022, and needs `lru` 0.7 |
| `rustfs-erasure-codec` 9, its fork | 12.1 to 12.2 µs | Chosen. The wire is unchanged. Its SIMD needs `std` |
| `reed-solomon-simd` 3 | 2.7 µs for two rows | Restoring one packet takes 161 µs, and its tables take 9 MB in every process |

`lru` (RUSTSEC-2026-0253) and `rusqlite` (RUSTSEC-2026-0459) are upgraded. `humantime` stays. RUSTSEC-2026-0542 calls it unmaintained because it wraps `chrono`, but it
has no dependency and the advisory names no fault. `chrono` is in the lock file, but is not built for Linux.
