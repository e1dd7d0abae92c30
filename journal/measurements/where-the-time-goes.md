# Where the time goes at full size

## The questions, written before the machines were started

1. **Does the changed rig work on separate machines?** It now makes a site's loss and return by itself, with routes that depend on a packet's user, and a file system that drops what was not synced.
   One machine shows neither how those meet a rented machine's tunnel, nor how long it takes to set delays between regions. Sixteen machines of one core, in eight regions, answer that.
2. **Where does the time go at full size?** No build since `03757745` has run 4,000 peers on 1,000 machines of one core. 32 cores hold a tenth of the job, and have no tunnel, no stolen time and no role with 2,500 calls a second.
   Smaller clusters have twice passed where the full size failed, so only the full size says what to speed up first.
