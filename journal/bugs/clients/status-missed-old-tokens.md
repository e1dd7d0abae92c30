# `status` missed peers that had the old tokens

**Found by** an independent test of [the mends to rotations](rotations-and-secrets.md). Among 72 peers, one host restarted at the last step without its new file. `status` showed no rotation, and the leaked token deleted a role through that host. A peer that had never been renewed was not named even by `--all`.

**Cause.** `status` asked a sample of 64, and only whether each had two sets of tokens.

**Fix.** Each member's card in the view already names the issues of tokens that it has. `status` now names every member with any but the newest, also one that is down. That costs no request. Asking all peers was the first idea, and would have missed those that are shut out. Until the first host is renewed, no peer knows of a rotation, so nothing can show it.

**Test.** `a_peer_that_is_not_asked_is_named_too_while_it_has_the_old_tokens`.

## Smaller, from the same test

- A renewal refused two chains that OpenSSL takes: RSA-PSS, and a first certificate that may itself sign. Only a false signature or a missing signer refuses one now.
- `--proxies` took all clients for one if `X-Forwarded-For` had ports.
- `--dir` failed if `SELVEDGE_CLIENT` was set without seeds.
