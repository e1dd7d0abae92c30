# A role that a macro wrote computed wrongly

**How it showed.** An independent tester on live peers had a `macro_rules!` write a role with `10 * $rate`, and gave it `2 + 1`. The method stored 21. The second release does so too, except among a macro's arguments, which [the wider comparison of steps](steps-results-read-back-as-others.md) had just spoilt as well.

**Cause.** Such an expression comes in invisible delimiters. The compiler ignores them once a procedural macro has taken apart what surrounds them, and `#[role]` parses its whole block.

**Fix.** An expression with an operator gets real parentheses. A macro's arguments are left untouched unless they have a step, and then get them too. Another tester found that this broke patterns such as `$low..=5`, so shapes that may be patterns or types get them only beside an operator. A list of the tighter operators lacked `>>`, as a third tester found, so for `a | b` and ranges any operator counts.

The tester also found that `tracing::info!(cx.step = "debit", cx.role = cx.name())` no longer compiled, since any later parentheses passed for a step's arguments. They must now follow at once, or after `::`.

**Test.** `an_expression_from_a_macro_keeps_its_precedence`.

**Cost.** Such a role computes another result than on the second release: the one that Rust gives without `#[role]`.
