# A role's pin fence ended with its last pin

**How it showed.** Generation 6 dropped a role's last pin, and generation 5's late `create_pin` was then accepted. Anyone's late request could likewise make its pin a second time, after the drop.

**Cause.** The fence was read from the role's live pins, and a request did not say what its sender had seen.

**Fix.** Under rules 3, views keep the highest generation of every role that has made or dropped a pin. One floor for all roles would take less space, but would fence a sound owner that has merely been there for long.

A router sends its view's version with each request to make a pin. Views note the last drop for each of 256 groups of names, and a request from before it is refused.
A caller that is still waiting asks again from a newer view. A late copy has nobody to do that.

**Tests.** `a_roles_fence_outlasts_its_last_pin`, `a_late_copy_of_an_order_makes_no_pin_after_the_drop`.

**Cost.** A role's name and a number in every view, for each role that has used pins. A fence whose last pin went under rules 2 is not known.
