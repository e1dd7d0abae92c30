# Named tokens, quotas and the caller

**The problem.** A trial as a new user showed that three shared tokens can't serve many publishers. Any writer could
publish over another's releases, one made 4,092 pins in 15 s and stopped everybody, and no role could tell who called.

The options that lost were reasoned about, and not built.

## Where tokens live

| Option | Verdict |
|---|---|
| In the view | 10,000 tokens of about 100 bytes would add 1 MB to each snapshot, for every peer and client. Each change of use would be a decision among all peers |
| Signed grants, and revocations in the view | No look-up, but the list of revocations only grows, `token list` needs a store anyway, and so does a quota |
| **In 16 roles, looked up at first use** | An unused token costs its record. A peer's first request of a token waits for one read |

A peer takes a token for valid until 20 s after it *asked*, and asks again from 10 s on while the token is used. The read is linearizable.
So 20 s after a revocation has returned, no peer has a lease from before it, whatever was lost or cut. The price is that a token
stops working on a peer that can't read its directory for 20 s.

A link or a pass shows only a public key, and a person gives a name. The client draws secrets until both hash to one directory, which takes
16 draws on average, and so one turn makes or revokes a token. Only a hash of the public key is stored.

Anybody can sign with a key of their own, so links let such a client in before anything is known. The core does nothing for it until the directory has answered,
parks its frames apart from members', asks about at most 1,000 unknown tokens a second, and closes the link. Passes are taken only for
tokens that are known to be valid, or outsiders could evict guests. So a named token's first datagram to a peer is rebuffed, and that request goes by link.

`ten_thousand_tokens_cost_other_work_nothing` counts 500 calls before and after making 10,000 tokens: the same view, the same requests, and bytes within 2%.

## One decision

`Need::of` matches every kind of request, and `authorise` compares the need with the token. A gateway, gatherer or spreader puts its client's access in
`Request::behalf`, which counts only from a peer. So the holder or owner judges HTTP and native requests alike, and the gateway calls the same function only to refuse early.

The catalog checks a dataset's name itself. The peer would have had to parse the argument a second time, and two parsers can disagree. The peer lists the catalog's
methods that do check, so a new one is closed by default.

A role calls in its own name. To pass the caller's rights on would break every role that keeps a shared index. The directory answers only the admin, so a role that relays
calls can't be used to make tokens.

Reads by hash are not limited. A native fetch reads by hash, a cache knows no pins, and a permanent pin hides all others. So a hash stays a capability, and the catalog
gives roots only to those who may read them.

## Quotas

The first idea was to sum what commits say they have added. That is the publisher's word, and a native client can store under the catalog's pin and never commit.
A pin for each token would be exact, but a fabric has 4,096.

So holders and owners measure. To report afterwards would let a fast client pass a small quota many times over, so they draw credit first, and a request waits for it.
Credit counts as used until it is given back, a second after its last use. A lost answer or a crash can only overcount, and for chunks that ends with the pin.

Bytes are counted by pin, and stop counting when the view drops it. The catalog's walk carries a version at its publisher's cost, so what counts after a walk is what
the holders really keep. A chunk that an older pin of the same catalog has does not count twice, or a token at half its quota would be shut out during each walk.

A refused upload leaves the quota full, so its publisher starts a walk and waits up to 4 s for it. The first design had the next `begin` wait, which needed a date in the catalog.

Each holder counts its share of a chunk, as the quota is for one copy. An altered client that sends a chunk to one holder, and leaves the rest to repair, pays a third until
the next walk. To have each holder count all of it would need a record of every chunk in the directory.

A named token can't make pins or store for good. It could not free either, and one refused upload would use up its quota for ever.

In roles, a call pays for what its own turn adds. Messages, timers and async calls' arguments are in the state at that moment, so what a role passes on is counted without following it.
Roles are in memory, where 500 GB is no limit, so a quota allows at most 256 MiB of them.

## What a second look changed

The design was set aside for a release, and then fitted to stamps, audits and histories.

| Problem | Options | Chosen |
|---|---|---|
| A restore brings back a token that was revoked after the backup | Tell operators to repeat revocations; end all tokens; suspend all | Suspend. A record has the last restore before the admin vouched for it. A take-over counts too, since archives with no id are restored that way |
| A machine that sleeps wakes with its leases, as its steady clock has stood still | List it as a limit; end leases when the wall clock leaps ahead | End them, at a leap of over 5 s. A clock that is merely set costs one question for each token |
| A quota that is given later would count from nothing | Count only from then; walk the catalogs; always count | Always count. A token with no quota pays afterwards, once a second, and never waits |
| A commit is async, so the turn that adds its version has no token. Its first turn's argument stayed counted for ever | Follow the payer through each later turn; let the count lapse | It lapses after two days, as for keys. That limits how fast a token fills a catalog's memory, and not how far |
| A handler could forget to check its token | A table of paths beside the router; an argument of the call that names a route | The argument. A route that says nothing does not compile, and a test tries twelve tokens on each operation of the OpenAPI document |
| One dataset's publisher could cancel the timer of another's draft, by its number | | The timer's name has the dataset's |

A version records its publisher, and a walk carries each version at that token's cost. The name is kept in 80 bytes inline, so that `Version` stays `Copy`.

An outside check stored 12 MB under a quota of 10 MB with the stock client, while one of three peers was dead. Each holder paid a third, and repair brought the last copy for free.
A chunk's cost is now shared by the holders that are up. [One that is slow, or dead and not yet marked](../../bugs/checks/a-missed-share-of-a-quota.md), is paid for by another.
