# Switching to a new release

Releases refuse each other's links, so a new one needed all 60 operators of a mesh to stop together. The goal was one command, a pause under 5 s, and no failed HTTP request, with no code kept for older peers.

## The decision is the finish

Each host fetches the program, and has it read its peers' options and credentials. Once every peer that is up has such a host, and every slot has three copies, one write finishes the rollout and names a moment 3 s ahead.
So a host has one rule: it takes a finished program of a later release at once, with no turn. That covers the switch itself, a switch that was cut off, a host that was away, and a new host with an old binary.

| Option | Against |
|---|---|
| A view switches them, as first planned | `host` can't read views, and a view's format would have to be frozen |
| A turn for all hosts | The first to act takes the role's quorum from those that have yet to ask |
| **A moment that is named ahead** | 3 s more, though not of the pause |

There is no canary, since one site of the new release could talk to nobody. Nor can a host go back, since the new release marks the folders. So the switch needs the same consent as a migration.
A program that passes the rehearsal and then dies on real data stops the whole fabric, and each operator must put a mended one in place. That is the largest risk left.

## Who has missed it

If half of the hosts die between the decision and the moment, neither release has a majority, and the role answers nobody. But any host that runs the new release proves the decision. So a host that gets no answer asks four peers.

The plan was HTTP. But nobody knows another's HTTP address, most are on loopback, and `host` has no token. So the question uses the links' port, told apart by its first byte as probes are, with both peers' certificates.
That, the local questions to a peer and the passing of listeners are all that is frozen. The asker still checks the authority's signature and the hash.
A peer offers only a finished release. With a trial's, a host that asked the canary would have made an undone build its floor.

An outside check found a split. A second `start` just after the decision became the target of the hosts that had yet to hear, so they never switched, and never asked, since the role still answered them.
Refusing that `start` would rest on knowing which hosts are away. Now a host takes a decided switch before it looks at any trial.

## HTTP

1. The gateway stops accepting, and sends its listeners to `host` over its standard input. New connections wait in the kernel.
2. For 0.5 s it still answers open connections, with `Connection: close`. Closing them at once fails any request that is on its way.
3. After 1.5 s the peers are killed. An orderly stop would wait up to 4.5 s for a view that can't come, and the boot records vouch for the folders.
4. The new process accepts only once it is admitted and has a majority, or it would refuse all who have waited.

`host` could have held the listeners for good. Then a peer that is down for a minute would make clients hang, and not move on. So it has them for at most 10 s, and only for a replacement. Ordinary rollouts use this too.

The first test failed with resets, and only in the ordinary rollout. A process that exits with a message unread makes the other end's next read fail once, so `host` missed the listeners behind that error.

**Not met:** a request that needs more than a second at that moment is cut off, such as a long download. The decision waits for a moment with none, but only for two minutes, since a busy fabric has no such moment. One that begins in the last 3 s is not seen. Keeping the old gateway alive would freeze the format of every operation.
A client that sends on a connection that has been idle, without looking whether it was closed, fails as it would after the idle timeout.

Between real builds of wire versions 4 and 5, on 30 peers and four busy cores, none of 2,423 calls failed, and the slowest took 3.0 s. Its clients kept their connections and tried nothing twice. A larger fabric has not been timed.

## Native clients

They are refused with the cause, and must be built with the new release. If only the wire version differs, and not the view rules, they time out instead, and the peers log the cause. A client can't replace its own program.
