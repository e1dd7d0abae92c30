# A pause passed for a shortage

**How it showed.** In `one-core-pauses.toml`, roles changed owner 32 to 43 times on three builds, though a pause of up to 4 s is to move none. Nothing failed, and nobody was marked down.

**The cause.** A host of one core that is three quarters busy needs seconds to work off what waited for it. Four such seconds are the sign of a full host, so the peer had its roles moved. All nine peers that gave up roles in the traced run had paused.

**The mend.** Admission already puts a queue down to a pause for twice its length. Shortage now goes by the same judgement.
Three seeds then had 4, 8 and 0 changes. The rest were not traced, and are a known issue. Peers that share a host with a paused one meet its backlog too, and have no pause of their own to explain it.

## Traced later

Seeds 1 to 7, on the build that [mended a healed cut](a-healed-cut-swamped-its-hosts.md), had 0, 0, 0, 0, 11, 12 and 0 changes. All were reports of a full host, on three hosts in all.

| Roles moved | From |
|---|---|
| 3 | Two peers whose host's other two had paused together, and woken 3 s before the report |
| 8 | A host that was full in the load's first seconds, before any pause |
| 12 | A host on which nobody paused, and which reported 3 s into the first pauses |

So the guess about shared hosts explains few of them, and most moves are the rule for full hosts at work. Waiting 8 s before roles leave, not 4, might spare them, but a robbed host would then keep its roles twice as long. It was not tried.
