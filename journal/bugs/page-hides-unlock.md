# The page hid the unlock of a suspended key

An independent tester (a model) found it. The lookup said only "Suspended for absence".

**Cause.** The page shows the first state that applies, and tested for suspension first.

**Fix.** It uses the order of `pawl stake show`.

**Cost.** None.

**Tests.** In `browser/node-page.test.js`: "says that a suspended key is unlocked", which sets both fields in the answer.
