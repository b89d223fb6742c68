# In a pause, `resolve` refused a confirmed transfer (N47)

**Found by** an independent tester (a model). `resolve KEY credit` exited with 75 at 11 of 3 confirmations.

**Cause.** The command reads the confirmations from the state, and only the scan of a later checkpoint stored them.

**Fix.** The worker stores each observation that confirms a counted checkpoint. **Cost.** One transaction for each such observation.

**Test.** `transfer_is_resolved_after_its_confirmation_although_finality_pauses`.
