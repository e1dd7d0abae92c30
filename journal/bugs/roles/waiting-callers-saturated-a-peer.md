# Roles that only waited saturated a peer

**Found by** an independent test of roles.

**How it showed.** 12,000 roles awaited one role's async calls, and took its owner's whole loop.

**Cause.** Each asks every 30 s whether its call still runs, and each question went through all the calls.

**Fix.** Running calls are listed by caller and effect. Only a call that is not listed is searched for, since an older build lists none.

**Test.** `crates/core/role/tests/engine/costs.rs`. Before, a question took 12 µs among 50 calls and 640 µs among 3,200.

**Cost.** One small entry for each such call.
