# A pause passed for a shortage

**How it showed.** In `one-core-pauses.toml`, roles changed owner 32 to 43 times on three builds, though a pause of up to 4 s is to move none. Nothing failed, and nobody was marked down.

**The cause.** A host of one core that is three quarters busy needs seconds to work off what waited for it. Four such seconds are the sign of a full host, so the peer had its roles moved. All nine peers that gave up roles in the traced run had paused.

**The mend.** Admission already puts a queue down to a pause for twice its length. Shortage now goes by the same judgement.
Three seeds then had 4, 8 and 0 changes. The rest were not traced, and are a known issue. Peers that share a host with a paused one meet its backlog too, and have no pause of their own to explain it.
