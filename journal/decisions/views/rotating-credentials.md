# Rotating credentials

A leaked token or peer key could only be dealt with by founding a new fabric. Certificates never expire, so that a wrong clock can't
split a fabric, and removal revokes only one peer's name.

| Option | Rolling restarts | Why not |
|---|---|---|
| Keep trust roots and token digests in the view | 0 | Whoever has a leaked peer key or admin token could rotate the operator out. A peer that was away needs the view to learn whom to trust, and a link to fetch the view. |
| Reload credentials on a signal | 0 | Open links must be checked again or closed, which a restart does for nothing. The operator still visits each host as often. |
| Trust both roots, then switch certificates, then drop the old root | 3 | Clients need a file with both roots and later one without the old, so they are visited twice. |
| **Have the old key sign the new one** | 2 | Chosen. Clients are visited once. |

A renewed peer shows a chain that ends at either root, so it can switch its certificate in the same restart in which it learns the new root.
The options were reasoned about, and only the last was built. The key and the three tokens rotate together: a peer sees the tokens
that clients send, so a leaked peer key has leaked them too, and one procedure is less to get wrong than two.

The links' test tries every pair of the three stages, for peers and for clients. A live test takes three hosts through the documented steps
while it appends to a role, and no call fails.
