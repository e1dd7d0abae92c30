# A call's stamp could disable a role

A role refuses stamps up to the highest that it has forgotten. A client with the write token filled its memory with calls stamped `u64::MAX`. From then on it refused every call without a key, the operator's too.

A stamp is now refused if it is 139 years ahead of both the owner's clock and what the role has forgotten. A tighter bound would refuse clients with wrong clocks. Each such step takes 96 MiB of calls, and a million steps reach 2^62.
A role that has forgotten up to there, or to within a step of it, goes back to the present at its next call, and stamps from 2^62 on are never taken.

Tests: `expiry.rs` in the engine's tests. Cost: none for honest callers. After an attack within the bound, each call to that role takes one more round trip, to get a later stamp.
