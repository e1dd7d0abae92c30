# A role is hot by its rate, and everybody is told

## The problem

At full size on rented machines, two roles had 89% of the failed role requests. [Gatherers](gathering-callers.md) were in use, yet the hottest owner got 6,000 frames a second.
A caller turned to one after three signs of overload within a second, and forgot in 2 s. Of 5,000 callers, a client asks the hottest role twice a second, and a gateway every 8 s. So most never turned.

## The design

The owner measures the rate, and has every peer and busy client told. There is one gatherer for each 200 calls a second. Together they keep to a budget of packets, and slow down while answers are late.
