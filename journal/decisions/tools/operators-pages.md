# The live page and the timeline

## How the live page learns of changes

It has to stay usable at 4,000 peers and 12,000 roles, and must cost a peer nothing while nobody looks.

| Option | For | Against |
|---|---|---|
| The peer keeps a history of handoffs and pushes it | Misses nothing | Every peer would compute 12,000 owners for every view, watched or not. A browser's `EventSource` can't send a bearer token. |
| The page reads `/v1/peers` and pages through `/v1/roles` | No new route | 13 requests for each view, which can straddle two views and so show handoffs that never were |
| **The page polls the view's number, fetches one overview when it changes, and compares** | No state in the peer, and one consistent view | Views within one second merge |

Only the last was built. The overview is made off the peer's thread, and gives owners as indexes into its list of peers.

A canvas seemed necessary for 4,000 squares. Plain elements turned out to be enough: reading an overview and drawing it, with layout,
took 67 to 112 ms in five tries in headless Chromium on a busy machine. That overview was synthetic, with 4,000 copies of a real
peer's record; the page has not been pointed at a live fabric of that size. Elements give tooltips and clicks for nothing.

Latency comes from differences between scrapes of `/metrics`, so the page shows what Prometheus would. The price is that it sees only
HTTP requests at one peer. A probe request of its own would have been counted among the users' reads.

## What the timeline is drawn from

Replaying would give every event, but takes minutes at 4,000 peers and needs the same build. So the page is drawn from the trace's own
lines. That took two additions to them: faults as JSON rather than Rust's debug text, and deactivations.

The first drawing put a generation on a second row whenever it overlapped the one before. In a screenshot of `every-fault.toml`, 11
of the first 19 roles had two rows, which looked exactly like the two acting owners that the fabric promises never to have. They were
owners behind a partition that had yet to hear of their replacement. Such a tail is now a thin line under its successor.

## Files from Python

The client could have built chunk lists itself, but that is a second copy of a binary format. `POST /v1/files` cuts the body in the
gateway with the same builder as `selvedge put`, and serves curl too.

## The rules in detail

- The page asks its peer once a second, and fetches `/v1/overview` only when the view has changed. Views that follow each other within
  a second appear as one change, so a role that moves away and back in that time shows no handoff. An owner is the peer that the view names;
  `selvedge explain ROLE` says whether it is acting, and in which generation.
- The page follows the first 20,000 declared roles, and the tables list the first 100 matches. With 4,000 peers and 12,000 roles, a new view
  takes about 0.1 s to draw in headless Chromium. It needs a browser from mid-2024 or later.
