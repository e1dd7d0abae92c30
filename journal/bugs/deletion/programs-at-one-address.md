# A flood cost the other programs at its address

**Found by** comparing the promises with the last release's. [Sharing a cap](../clients/clients-share-a-cap.md) had made all programs at one address one client, since headers let a flood pass for many. So P118 no longer held on one machine, or behind a proxy that is not named.

**Fix.** A request has an address and a program. It is modest if its address is among addresses, or its program is among those of its address. The second holds for 128 requests of an address at most, which is all that a disguise can gain. The turnstile has a like bound. Connections and upload still go by address.

**Tests.** `a_modest_program_passes_a_flood_from_its_address_but_a_flood_cannot_pass_for_many`, and two more cases of `a_request_passes_most_of_a_flood_that_came_before_it`.

**Cost.** Two programs count as one with a chance of 1 in 255.
