# A gap in the history ended crediting for good (K80)

This was a known limit. If no node had the checkpoint after the cursor, only a new database could credit again, because `skip` refused any height beyond the cursor.

**Cause.** That refusal keeps a mistyped height from skipping future deposits, and `skip` calls no node, so it could not tell a gap from a mistake.

**Fix.** The invariant: only the operator gives up checkpoints, and only those that have passed the cursor or that every listed node lacks. While all nodes fail the stream, the service asks them in the background what they retain, stores the gap, and logs the command. `skip` accepts heights up to its end. The next start moves the cursor past it. A silent node prevents the record of a gap.

Continuing without the operator, with the gap as unscanned, was rejected: credits would leave ledger order, and descriptors could miss used indexes, on the nodes' word alone.

**Cost.** The database does not check that the history after the gap contains its old cursor; the node has checked that for its own (N8). As after any `skip`, no backfill or export reaches below it.

**Test.** `feed_continues_after_a_gap_that_the_operator_skips`. It replaces the open defect's test, which ran `skip` before the service had seen the gap. That must still be refused, and the test now asserts it.

## What a tester found (N300, N304)

An independent tester (a model) showed that every start hung after the `skip`, if the node had pruned further meanwhile, as one with a retention does. My first version waited for a proof of the checkpoint at the gap's end, which I had taken to be constant.

The cursor now continues at a later committee record, which needs no node. The checkpoints in between become unscanned, so the backfill credits those that a node retains, and the others raise the alert until a further `skip`. Test: `feed_continues_although_the_node_prunes_more_after_the_skip`.

The same tester let the only node claim to have pruned a million checkpoints. `skip` accepted that height, and no later deposit was credited: a regression (N304). A gap now ends at the committee record at the latest, so it holds only checkpoints that exist, and an earlier record shows none. The first test has that claim.

With `--start-height`, the start still hung (N380), because that option moved the cursor first, and waited for the same proof. The gap is now passed first. Test: `feed_with_a_start_height_continues_after_a_skipped_gap_and_further_pruning`.

## What remains

**N381, an open regression of the fix for N300.** An independent tester (a model) showed that the backfill credits the checkpoints between the gap and the record although their confirmation delay is below the stored minimum, against CREDIT-7. It applies no minimum, because it assumes that the cursor has accepted those terms. A fix would store the range that the cursor has jumped over, and apply the minimum to it. The script is `defects/open_defect_skipped_gap_passes_shorter_delay.py`.

An accepted gap still includes what pruning nodes hold. By reading, no fix fits wire version 4: a peer serves only its newest snapshot, so the node cannot execute the earlier blocks, and no message carries receipts.
