# A claimed address displaced its owner, and a name was judged by its own machine

**Found by** independent tests of membership, on real processes. There were five finds, of one kind.

| How it showed | Cause |
|---|---|
| Copies of three peers of seven, with unchanged options on other machines, ended their running originals. 33 of 300 acknowledged chunks gave 404 under `healthy` | A start that *claimed* the listed address skipped the duplicate check, and its links replaced the original's |
| Two images behind a cut voted with two real peers, and forked | `/etc/hosts` or `nss-myhostname` led each image's name to the image |
| A restart before the DNS had followed left the fabric waiting for `take-over` after the next power cut | The failed check erased the listed name |
| Peers that started before their machines had their addresses never voted | With a numeric `--listen` the check was never repeated |
| A whole restart at new addresses beside one old or damaged folder never ended | That folder counted its fellows by its own view's addresses |

**The fix.**

- A hello says whether its machine has the address, whether it was admitted, and whose boot record it has. `Claimant::objection` gives a claim with no such backing no link while the member is up. An `Admit` that lacks it waits for the duplicate check, which now reaches the original.
- A start under a name asks the members to resolve it, and votes once they make a majority with it, or are eight.
- `Foothold::to_list` keeps an anchor that is still advertised, and the check is repeated until it passes.
- `Welcome` and the answer about a name say who sends them.

**Where it differs from the plan.**

- The plan took a machine's word that it has the address. Two networks can have the same private one, so the link must also come from there, or have answered a dial.
- It refused claims only beside a majority. Copies would then take their originals' links at each cold start, so an open link to a process that is at its address is kept too.
- We first meant to spare a start at the listed number the question about its name. The machines that a name has left are at the numbers of their own old views, so they would fork.
- A name that a member can't resolve at all counts at the listed number. Otherwise containers whose names only they know would never vote.
- We kept `ensure_sole_process`. A second process on the same machine does have the address, and in a fabric of one nobody else could ask the first.
- A wrong guess: that peers past a cold start tell one that is behind by a message of their own. They read its frames as any other's, so the name had to go into the ordinary answers.

**Cost.** A start under a name takes one more round trip and a look-up. Behind NAT, a start with no boot record waits until its predecessor is marked down, or up to 5 s. A name that leads elsewhere for the other peers than for its own machine no longer votes. Nor does a peer that has moved behind a router with unchanged options, until `take-over`.

**What stays.** In a roster of over 17, clones of several hosts whose resolvers agree among themselves vouch for each other. One host's peers [no longer do](an-image-vouched-for-itself.md).

**Tests.** `names.rs` and `machines_that_resolve_their_own_names_fork_nothing` in membership's model, and `claims.rs` of the links. In sweeps, two of three twins now claim their originals' addresses, and the planted bug `member-trusts-claims` is the old behaviour.

**A bug that this brought.** A peer whose method runs away tells the role's holders over new links, which claimed nothing and so were refused as a copy's. Each runaway then cost a second peer. `runaways.rs` failed in the full run of the checks, and six times of six alone. Those links now say that their process was admitted.
