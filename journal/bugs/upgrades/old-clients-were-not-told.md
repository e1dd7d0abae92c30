# An old client was not told why it got no view

**How it showed.** Once a fabric followed view rules 3, a native client of `020da4d` said only "no peer answered within 10s".

**Cause.** It could not read the view, and only logged that.

**Fix.** The one thing that such a client does report is a refused link. The last number of a link's hello was 2 and unused, so it now names the view rules that its sender knows. A peer refuses a client that knows too few when it asks for a view, and says which.
Refusing it at the hello was too wide: a client that follows no views needs no rules.

**Test.** `a_client_that_could_not_read_the_views_is_told_why`.

**Cost.** Native clients must be upgraded before the last peer. Serving them views under the old rules lost, since they would compute another placement.
