# An effect was applied twice after two holders were declared lost

**How it showed.** Two orders took a role back to before some of its effects. Its next new effect reached the resource twice, though the fabric was never restored.
The resource was one that asks its fence after another process has applied the effect, so it calls each effect a repeat.

**Cause.** Once a resource had shown any forgotten history, the owner took a repeat of an equal number for part of that, and [lifted](../backups/a-lift-passed-a-rightful-fence.md) the effect over it.

**Fix.** The owner notes the last view that the forgotten numbers have. An effect from a later view is not among them, and every new effect after an order is from a later view.

**Test.** `a_new_effect_is_not_taken_for_one_with_a_lower_number_that_an_order_gave_up`, in the peer's `wire`.

**Cost.** After a restore, a role with two resources may take its first effect on the second for a repeat in one more case, with a warning. Nothing changes once it has made a lift.
