# A peer panicked at its first link on all but the newest kernels

**How it showed.** A reading of the socket code found it, during the work on [slow transfers](../clients/stop-cut-moving-transfers.md). The runs were on Linux 7.3, which hides it.
With a preloaded `getsockopt` that cuts `TCP_INFO` to 232 bytes, as an older kernel does, every peer of `selvedge up` ended at once with "invalid getsockopt implementation". So did those of 020da4d. Native clients use the same code.

**Cause.** The kernel's `tcp_info` grows with its releases, and it fills as much as it has. The locked `libc` declares 280 bytes, and `nix` asserts that all of them were filled.

**Fix.** The links ask only for the first 128 bytes, which hold every field that they read.

**Tests.** In `crates/links/src/socket.rs`, one bounds the size, and one compares each field's place with `libc`'s. With the preloaded call, `selvedge up` now serves. Nothing has run on a real older kernel.

**Cost.** None.
