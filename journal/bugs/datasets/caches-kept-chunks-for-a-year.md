# Caches kept taken-down chunks for a year

**Found by** a review of the promises.

**Cause.** Chunks and files under `/v1/` were `immutable` for a year. Their bytes never change, but whether they may be served does, and no cache hears of that.

**Fix.** They follow the rule of datasets: a reader with a token asks each time, and a shared cache after 5 s. All such answers take their header from one file.

**Cost.** A cache's question reads the chunk, or the file's list, to give 304. A CDN no longer serves while the fabric is down.

**Test.** The one in the gateway's `public.rs`, which had expected the year.
