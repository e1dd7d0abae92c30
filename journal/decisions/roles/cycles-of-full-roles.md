# Roles that flood each other

A role with too many effects waiting puts off any message whose turn would add one. It was known from reading the engine that two
such roles, each with a message for the other at the head of its queue, wait for ever. So does one that floods itself.

| Option | Why not |
|---|---|
| Fail the message | A `send` is promised to arrive once. Ordinary back-pressure would become loss. |
| Always take a message that adds at most one effect | In a chain that ends at a dead role, the last live role would grow to its 1 GiB limit while clients are never slowed. A cycle that answers one message with two still stops. |
| Let one message through every so often | It always moves, but at a rate that has nothing to do with the load, and a blocked chain grows without bound. |
| **Take it if its sender has nearly as many effects waiting** | Chosen. |

In any cycle the fullest role can then send. In a chain, each role can get at most one client limit (65,536) ahead of the one
before it, so pressure still reaches the clients. The backlog is read when the message is sent, not when
it is posted, because the message at the head of a long queue was posted while the queue was short. It costs one integer in each message.

The options were reasoned about, and only the last was built. It was first built with no margin, and passed the engine's own test.
A first test on whole simulated peers passed too, but also passed with the fix taken out: a peer overrides its registry's tuning, so
the limit was never reached. With a limit that really was 1,024, and three roles that should each take 3,301 turns:

| Rule | Turns that one of them took in 68 s |
|---|---|
| None | 1 |
| The sender has at least as many waiting | 15 |
| The sender has at most one client limit fewer | all 3,301 |

Two roles of equal size overtake each other at every message, and the router retries a refused message for seconds with the figure
that it was first sent with. The engine's test always gave a fresh one.

A cycle that amplifies without end now grows until the state limit fails its turns, with a warning, rather than hanging in silence.

## The limit on async calls

That limit closed cycles too, and more easily than we had thought. We had written down "a cycle of roles that are all at the limit". One role is
enough: it sends itself more messages to an async method than the limit allows, each call then calls the role, and those calls queue behind a
message that is put off until one of them ends. With a limit of 8 and 30 messages, the engine's test did not come to rest in a million steps.

| Option | Why not |
|---|---|
| Fail the call that finds the role full | A `send` can't fail, and one that is put off blocks the replies behind it. |
| The outbox's rule, on effects plus calls | A full role may wait for many roles, each of which has only a small part of its load. |
| Always take a letter that has a call or a reply queued behind it | It needs a new field on the wire, and a role with a full outbox of plain messages still closes a cycle. |
| Never put a letter off for this limit | Calls that only sleep are in no outbox. They would pile up to the limit on timers and then fail. |
| **Put it off only while the role is full of sleeping calls** | Chosen. |

A waiting call sleeps, or has an effect in the outbox, or waits for a call in another role of which the same is true. So the outbox's rule
already holds back everything but sleeps, and those end by themselves. The other options were reasoned about and not built.
On whole simulated peers with failovers and a limit of 1,024, a role that should take 3,301 turns took 1 in 68 s under the old rule, and all of them under this one.

Naming what began a turn also showed a lost error: `on_start` and migrations were put off by the same limits, and nothing tried them again.
They are now exempt.

## The rules in detail

A role with 65,536 effects waiting, or 16,384 async calls under way, tells clients to retry. Its timers are put off at four times that.
Other roles' messages and calls wait only for what ends without them, so these limits can't deadlock a cycle of roles:

- One that would add an effect waits while 262,144 are waiting, and that is at least 65,536 more than its sender has.
- One to an async method waits while 65,536 calls are asleep.
