# The page dated a credit before a pause

> Partly replaced by [The page shows only what the node has evidence for](../page-shows-evidence.md).

An independent tester (a model) found it. A deposit that had waited through a pause of 54 s was shown as creditable since its start.

**Cause.** The page showed the checkpoint's certified time. That is the time of its proposal in round 0, or else its parent's, so it is only a lower bound.

**Fix.** A node does not store when each checkpoint became final, so the page shows an upper bound, and says so: the first greater time among the next 20 checkpoints, or else the time of its own first lookup. A deposit of a halted chain has no time.

**Cost.** One request for each checkpoint that a lookup lists.

**Tests.** In `browser/node-page.test.js`: "dates a credit after the pause". A first version with only a real pause passed without the fix, because the time depends on the proposer. The test now also sets that time in the answers, and fails without the fix.
