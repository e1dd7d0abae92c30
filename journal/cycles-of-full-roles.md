# Roles that flood each other

A role with too many effects waiting puts off any message whose turn would add one. It was known from reading the engine that two
such roles, each with a message for the other at the head of its queue, wait for ever. So does one that floods itself.

| Option | Why not |
|---|---|
| Fail the message | A `send` is promised to arrive once. Ordinary back-pressure would become loss. |
| Always take a message that adds at most one effect | In a chain that ends at a dead role, the last live role would grow to its 1 GiB limit while clients are never slowed. A cycle that answers one message with two still stops. |
| Let one message through every so often | It always moves, but at a rate that has nothing to do with the load, and a blocked chain grows without bound. |
| **Take it if its sender has at least as many effects waiting** | Chosen. |

In any cycle the fullest role can then send. In a chain, a role past the limit takes messages only from one that is further past it, and
clients are refused at a quarter of that limit, so pressure still reaches them. The backlog is read when the message is sent, not when
it is posted, because the message at the head of a long queue was posted while the queue was short. It costs one integer in each message.

The options were reasoned about, and only the last was built. Its test has a limit of 16, and roles that each send 140 messages.

A cycle that amplifies without end now grows until the state limit fails its turns, with a warning, rather than hanging in silence.
The limit on async calls under way can still close a cycle. The same rule does not carry over, since a role's running calls don't drain by sending.
