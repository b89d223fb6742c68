# The node's page and report.html

**Problem.** The same page must show 6 unfinalized blocks (3 s delay), 360 (180 s), and any number in a pause, and must cost the node little.

**DAG.** Options considered; only the last was built.
- Draw every unfinalized block. At 360 blocks each has 3 px and no edge is legible. A poll would fetch about 160 kB (450 bytes per block), and more in a pause.
- Draw the newest 100 heights, the default of `pawl_getDag`. With a 180 s delay the finality line is then never in view.
- Draw 34 px columns, and if they do not fit, fetch only the heights next to the finality line and next to the tip, with a count between them.
  The cost is independent of the delay and of the pause.

Measured on 5 processes with a 180 s delay, in three windows of 10 s: 31, 25 and 34 calls, with 52, 51 and 68 kB of responses. The node's extra CPU
was below the noise of that machine (differences of -6, -7 and +7 ms/s). A hidden tab makes no call.

The line is drawn from the blocks' own `is_final`, not from the status, because the two calls are not atomic.
A node has no block of a refused fork, so the page draws only the announced tip.

**Wait.** Timing blocks in the browser would need no trust in clocks, but shows nothing for the first 180 s and has the poll's resolution of 1 s.
The page uses the pivot block's timestamp, and says that this is an estimate. In a pause it plots the oldest waiting block.

**Participation.** The first version headed a column "Signed", and healthy members showed 14 of 19, because a certificate closes at the quorum.
The column is now "Included", with that explanation.

**Lookup.** `pawl_getDeposits` with an address scans from genesis, so the page searches the last 100 checkpoints once and then follows new ones.
Typing clears the answer, and a late answer to an earlier query is discarded; otherwise "final" could appear under another hash.

**Text stays text.** Scripts only create text nodes. A Content Security Policy with Trusted Types makes the browser refuse `innerHTML`, and ESLint forbids it.
report.html embeds its JSON with `<` escaped, and draws it with the same technique.
