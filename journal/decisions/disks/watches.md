# Watches

**The problem.** Nothing streamed. A new user's method that polled every 100 ms needed the write token, and 50 idle watchers wrote 1.5 MB/s, since each wait was a turn. Chromium could not call a role from another origin.

| Option | Verdict |
|---|---|
| The owner keeps subscriptions, and pushes after each commit | A change shows in one trip. But a deposed owner is as silent as an idle one, so each subscription needs a lease that is renewed by a read anyway. A hot role would run each watched method after each turn. Not built |
| The owner holds a read until the state changes | The same, and the router would have to tell a held read from a lost one. Not built |
| **The gateway repeats an ordinary read** | It has a read's guarantees, its check of the token, and its failover, and no peer keeps anything. It costs up to half a second, and two reads a second while idle |

The pause doubles from 32 ms after a change to 512 ms. Equal watches at one gateway wake on the same ticks, and share a read that began after they asked. A hash of the question sets the ticks' phase, so different ones don't come in a burst.
Watches with different tokens share nothing, since a method may look at its caller.

## Ids

A method's event has the hash of its answer as its id. A log index would have to survive failovers and restores, and would change when the answer does not. So a watch says what the answer *is*, and may leave states out.
Whoever needs each change watches a method that gives a cursor. A dataset's ids are its versions' numbers, and there none is left out that is still kept.

## Ending

The catalog or the owner judges each read by the watcher's token. The gateway also checks the token every 4 s, which finds a rotation of the fabric's own. A stranger gets no version above the one that was just found public.
The comment that shows life is sent only after a read that succeeded, so a client's timeout also finds a gateway that is cut off. A peer that stops ends its watches, and its removal does not wait for them.

A token is never taken from the query, where logs would keep it, although `EventSource` can send no header. `--allow-origin` allows no credentials, so a password that the browser has saved opens nothing to another page.
