# A role could not publish once its catalog's pin was dropped

**Found by** an independent test of roles.

**How it showed.** Every `Datasets(flow).publish` failed with "pin 1 has been dropped", until some client tried once.

**Cause.** A publisher has the catalog replace its pin when a write is *gone*. A role's write gave a plain rejection instead.

**Fix.** A role's store gives the same error as a client's. It costs nothing.

**Test.** `a_role_publishes_again_after_its_catalogs_pin_was_dropped`.
