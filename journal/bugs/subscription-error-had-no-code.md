# The error that ended a subscription had no code (N134)

**Found by** an independent tester (a model). A subscriber could not tell pruning from a conflict, and got no `first_retained_height`, against PRUNE-2.

**Cause.** The notification had the error's text.

**Fix.** Responses and notifications share one type for their outcome. The manual never said that the value was a string, and the Rust client of every release accepts any value there.

**Test.** `error_that_ends_a_subscription_has_its_code_and_data`. It uses a conflict, which takes the same path.
