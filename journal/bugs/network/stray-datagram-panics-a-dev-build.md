# A stray datagram panicked a dev build

**How it showed.** A QUIC datagram that came from another port, as after a NAT's rebinding, panicked the peer in 4 of 10 runs. Release builds were not affected.

**Cause.** A `debug_assert!` in quinn-proto 0.11.19 (`connection/mod.rs`). By its code, the loss timer stays armed across a migration. The connection recovers if the assertion is off.

**Fix.** The dev profile turns that crate's debug assertions off. A profile is not inherited, so the manual has users add the same two lines.

**Test.** `a_datagram_from_another_port_panics_nobody` in `crates/links/tests/links/quic.rs`.

**Cost.** quinn-proto's other debug assertions no longer run in our tests.
