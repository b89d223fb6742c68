# The node's page and report.html

**Problem.** The same page must show 6 unfinalized blocks (3 s delay), 360 (180 s), and any number in a pause, and must cost the node little.

**DAG.** Options considered; only the last was built.
- Draw every unfinalized block. At 360 blocks each has 3 px and no edge is legible. A poll would fetch about 160 kB (450 bytes per block), and more in a pause.
- Draw the newest 100 heights, the default of `pawl_getDag`. With a 180 s delay the finality line is then never in view.
- Draw 34 px columns, and if they do not fit, fetch only the heights next to the finality line and next to the tip, with a count between them.
  The cost is independent of the delay and of the pause.

Measured on 5 processes with a 180 s delay, in three windows of 10 s: 31, 25 and 34 calls, with 52, 51 and 68 kB of responses. The node's extra CPU
was below the noise of that machine (differences of -6, -7 and +7 ms/s).

The line is drawn from the blocks' own `is_final`, not from the status, because the two calls are not atomic.
A node has no block of a refused fork. Drawn as one tip below the DAG, a fork that was 43 blocks longer looked like a short one that lost, so the page now gives a sentence and two bars to one scale.

**Wait.** Timing blocks in the browser would need no trust in clocks, but shows nothing for the first 180 s and has the poll's resolution of 1 s.
The page uses the pivot block's timestamp, and says that this is an estimate. In a pause it plots the oldest waiting block.

**Participation.** The first version headed a column "Signed", and healthy members showed 14 of 19, because a certificate closes at the quorum.
The column is now "Included", with that explanation.

**Health.** The node says `advancing` while any certificate arrives, however late. The page adds `late`, from `finality_lag_ms`. A restart resets that figure, so the page also uses the lesser of the checkpoint's age and the oldest block's.
The checkpoint's age now counts from its certified time; storing the local time instead would fail for a node that syncs during a pause. A hidden tab polls the status every 5 s and names only bad states in its title, because a browser may freeze it.

**Lookup.** The first version downloaded the last 100 checkpoints, so an address showed 100 s of deposits. An index by recipient would add a random write to every transfer on every node.
`pawl_findDeposits` scans backward on the node in bounded steps instead. A transaction's block is found likewise, among the blocks of its checkpoint.
Beside Litecoin the page first showed only a transaction's first output, which was the change. A screenshot showed that, and no test did.
Typing clears the answer, and a late answer to an earlier query is discarded; otherwise "final" could appear under another hash.

**Text stays text.** Scripts only create text nodes. A Content Security Policy with Trusted Types makes the browser refuse `innerHTML`, and ESLint forbids it.
report.html embeds its JSON with `<` escaped, and draws it with the same technique.
