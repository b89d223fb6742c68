# A repeated retry led to a second payment

Found by an independent tester (a model), in the [fix for equal payments](retry-reported-another-payment.md). A retry paid under a hash that its caller had not stored. The next retry exited 1 and advised `pawl wallet track`, which denied any effect of the stored hash, so the caller used another nonce. It showed when the recovery guide's loop ran twice, and with retries in new containers.

**Cause.** A retry took a new random salt whenever it had none or its transaction had been reported, and its error omitted the final hash.

**Fix.** Retries without a salt are one transaction again, with a fixed salt; they also find the unsalted one of 0.3.0. A retry of the machine's only first attempt may be repeated. Before a refused retry advises `track`, it looks for every transaction that an earlier retry can have signed. Where the input fits both this payment and an equal one, the error says `cannot tell` and names the hash. `track` now marks what it reports.

**Cost.** Two more concurrent queries per chain for a retry that lacks a salt or is refused; a hanging node adds about 3 s to them. Markers are not synced, so a power loss can remove one.

**Limits.** Simultaneous retries of equal payments on two machines without salts both exit 0 again, as in 0.3.0. Random salts prevent that, but no call finds a transaction by its nonce, and paying twice is worse. A marker cannot be atomic with the exit: it now follows all output, and a kill between the two still gives `cannot tell`. Most kills that aim at the line `is final` land there, after the result is printed; exiting without the runtime's shutdown did not change that.

**Tests.** `retry_after_a_lost_response_pays_once`, `retry_names_the_final_retry_of_another_machine`, `retry_does_not_report_a_payment_that_track_has_reported`, `retry_reports_the_unsalted_transaction_of_release_0_3_0`, and the `open_defect_` tests of `payments.rs`.
