# Calls at one instant overflowed a rate

**How it showed.** A sweep of fresh seeds: `sim --drawn 9901643` panicked in the owner's meter of hot roles. Nothing was lost.

**The cause.** A burst whose calls share one arrival stamp has the greatest rate. The role's next surge scaled its gatherers by that rate, and the product overflowed. By reading, a heat from the network with an interval of zero did the same, as did one with 32,768 gatherers.

**The mend.** One function gives the rate that gatherers are meant for, and it saturates. Capping the measured rate would have mended the seed, but not the heats that are inherited. No run that did not overflow changes.

**Test.** `no_inherited_heat_and_no_rate_overflows`.
