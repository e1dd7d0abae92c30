# One read with a foreign argument restarted a peer

An independent test of roles sent a `Foreign<T>` with a name of 500 kB over 170,000 elements, under the read token. The check for lost fields copied the path for each element, so the watchdog restarted the peer and set the method aside.

Each path now gets a number once, and is spelt only for the error. No other reader of arguments builds paths.

Test: `a_long_name_over_many_elements_is_read_in_time`. It costs nothing.
