# A descriptor's addresses are registered with a reserve

## The problem

Each deposit to a new index extends the lookahead, and the new addresses [may have been paid already](bugs/deposit-before-the-lookahead-stayed-uncredited.md). A backfill for each deposit would read the whole chain each time.

## The invariant

Each checkpoint from a descriptor's first position is scanned for the indexes below `searched_count`, or is in `unscanned`. Only `apply_complete_descriptors` raises that count, and it adds the backfill in the same step.
That replaces three rules that each reopened a part of the chain: at an extension, after any late row, and for the wildcard.

## Options

The figures are calculated.

| Option | Result |
|---|---|
| Store the recipient of every unmatched output | No backfill, but an indexed row for each output of the chain: about 400 million a year on Bitcoin, and a write for each receipt. |
| A filter for each range of checkpoints | Each new address tests every filter, so a deposit's cost grows with the chain. |
| A backfill on a timer | It never ends on a long chain, and `reconcile` waits for it. A watched address is unsearched in between. |
| A backfill for each further lookahead | One for every 1,000 change addresses, which is several a day. |
| **A reserve of half the required addresses, up to a million** | Chosen. From 10,000 to a million used indexes it takes 12 backfills, and then one per million. |

The reserve is registered in chunks of 4,000 between two commits, and no scan waits for it. Only the lookahead itself is required, as before. With the bulk path, which sorts a million addresses, the next deposit would have waited for all of them.

In the test, 24 deposits that each extend a lookahead of 5 may cause at most 7 backfills.
