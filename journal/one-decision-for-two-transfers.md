# A decision for a new transfer also made a missing credit internal

**Found by** an independent tester (a model).

**How it showed.** During a repair, the live stream stopped and advised `--accept-internal-transfers`. That height also covered an older missing credit, which became internal without a message.

**Cause.** One upper bound served both decisions.

**Fix.** The cursor stores its height when rows are found to be missing. A greater height does not decide a missing row, so the repair stops and names it. Every row that the option decides in a repair is logged.
A first attempt only added advice to the live stream's error. It was dropped because the repair still did not stop.

**Cost.** One field in the cursor. If both decisions are due, they take separate starts.

**Test.** `decision_for_a_new_transfer_does_not_cover_a_missing_row`.
