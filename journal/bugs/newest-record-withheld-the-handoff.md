# The newest record kept both clients from the last final checkpoint

Found by an independent tester (a model). If finality stopped at a handoff, `pawl deposits` with the new term's record did not credit that checkpoint, although its cursor was recent. The TypeScript feed withheld the whole page.

**Cause.** A record's accumulator ends before the checkpoint that names it, so that checkpoint's history proof needs the next certificate.

**Fix.** Both clients read the handoff as a page of its own. If it has no proof, they prove its parent, which must be the cursor's checkpoint. If the cursor has not expired, its committee's certificate then suffices, as without an anchor. Relying on a recent cursor alone was rejected: one on a forged history would accept a further forged checkpoint.

**Cost and limit.** Two more calls in that case. A cursor that has expired or has no time still waits for the next checkpoint: retired keys can sign another handoff with the same parent and record, and no input separates the two.

**Tests.** `handoff_without_a_child_needs_a_recent_cursor_on_the_history_of_the_anchor`, and the TypeScript test of that name.
