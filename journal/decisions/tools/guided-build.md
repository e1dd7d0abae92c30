# A guided build, and huge pages while a peer is busy

## The problem

`954cd35a` serves about 1,385 requests of the twentieth for each CPU second of its peers, and the goal is twice that. Its profile is flat: the kernel has 39%, copies 2.5%, and no function of ours over 1.1%.
[A round waits for memory](../../measurements/cold-rounds.md), about a quarter of the time for code. So a build with debug assertions costs about what a release does, and only a smaller footprint helps.

## What each gains

Two fabrics of 32 peers in four sites ran at the same moment, with 37.5 requests a second for each peer, on four cores of a very busy EPYC virtual machine. Each row is one run, on its own seed. Equal fabrics differ by up to 4%.

| Peers' µs a request | Without | With | | Clients |
|---|---|---|---|---|
| The guided build, with link-time optimisation, against `8bcc9870` with neither | 628 | 458 | −27% | −22% |
| Huge pages, in one guided program | 489 | 467 | −4%; the event loop −7% | Unchanged |
| Both, and 4 MiB of [chunks in each client](../network/chunks-in-the-caller.md), against a release build of `954cd35a` | 824 | 419 | −49% | −36% |

Link-time optimisation was [10 to 13%](../../measurements/cheaper-rounds.md) of the first row, which leaves about 17% for the guide. An earlier trial with both sides so built gave 16, 23 and 18%.
In the last row the two loads began 6 s apart, and the old program lacked link-time optimisation, so it flatters by about a tenth.

**A wrong guess,** made twice before: that a guide gains 7%, and is not worth a stored profile. That was measured without link-time optimisation.

## What is stored

`crates/selvedge/.cargo/train` counts a small Lanternway with a lost site and HTTP, and the bench with a twentieth of the weight. All the functions' counts took 6 MB, or 1.5 MB in git for each training.
But 94% of the functions hardly run. One that is left out is built as if there were no profile, which also keeps other workloads' code from being built for size.

| Kept if a branch ran, in 29,000 requests | Functions | MB | In git |
|---|---|---|---|
| **500 times** | 5,259 | 2.3 | 0.52 |
| 2,000 | 4,110 | 1.9 | 0.42 |
| 10,000 | 2,891 | 1.4 | 0.31 |

Only the first was built. A round pays for each function that it touches at all, so the rare ones of a chunk write are worth their 0.1 MB. The file is mostly zeros, and the compiler reads no packed form.
Training at install time would store nothing, but it doubles the build and needs LLVM's tools and namespaces.

## A stale profile

Counts are found by symbol, and Cargo salts symbols with a hash of every dependency and setting. So one new dependency would silently void them all. The wrapper that names the profile replaces that salt with the package's name and version.
An edit then costs only the functions whose branches it changes, which are built as if they had no counts. A profile steers only layout and inlining, so a wrong one can't change an answer.
One of a newer format, and one of garbage, each gave a warning and a working program. Another version of the package voids everything, so train before each release.

Only `cargo install --path crates/selvedge` is guided, since Cargo reads no other project's configuration. A user's own program gains nothing. Peers end by being killed, so the counts are kept in mapped files, and that rules out counting the targets of indirect calls.

## Huge pages

They were dropped twice for their memory. Now only a peer that has 512 MiB and uses a hundredth of a core takes them, which bounds the peers that grow by the machine's cores.
It collapses those stretches of its heap's first 64 MiB that are a quarter full, and gives back only whole huge pages while it is busy. Page faults fell from 1.5 to 0.9 a request.
In an earlier trial that took a heap of 13 to 16 MB to between 17 and 26. The whole heap in huge pages gained 2% more, for 30 to 41 MB.

Also tried then, in vain: splitting functions into hot and cold parts, and prefetching a round's commonest lines, which gained 2% at most.
