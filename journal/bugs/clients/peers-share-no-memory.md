# The peers of `up` and `host` each took the whole machine's memory

**How it showed.** Under a limit of 512 MiB, the five peers of `up` accepted roles until they used 1 GiB together.

**Cause.** A peer's default budget came from the machine's memory, whoever shared it.

**Fix.** `up` and `host` tell each peer how many they start, and the default is divided by that. `--memory-mib` still overrides it, wherever it is given. Passing the quotient itself lost, since it would override a config file.

**Test.** `the_peers_of_up_divide_the_memory`.

**Cost.** A role that fitted only because of the overcommitment is now refused growth.
