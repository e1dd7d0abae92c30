# A client sent its token to a removed peer

**How it showed.** A listener with a removed peer's certificate, at an address that was still among a command's seeds, got the admin token from every command.

**Cause.** A client learns of removals from a view, and it needs a link to get one. So its first hello can't know whom it greets.

**Fix.** The token seeds an Ed25519 key, which signs a value exported from the TLS session. Peers' credentials hold digests of the public keys.
A new certificate has an extra name which says that its peer takes proofs. The authority signs that, so the peer can't talk a client down to the plain token.

| Option | Why it lost |
|---|---|
| A MAC keyed on the token's hash | Every peer has the hashes, so a removed one could log in without hearing from any client |
| Ask the peer whether it takes proofs | A removed one would say no |
| Fetch a view first | The removed peer would give an old one |

**Tests.** `whoever_has_a_peers_credentials_is_not_sent_the_token` in `crates/links/tests/links/clients.rs`, and `neither_a_proof_nor_a_peers_file_is_of_use_elsewhere`.

**Cost.** A signature for each client's link. Credentials from before have no keys, and nothing in them could check a proof that their holder can't forge. Those peers are still sent the token, which is what lets an upgrade roll.
A rotation closes that. An older program can't read a proof, so it needs its older credentials to serve new native clients.
