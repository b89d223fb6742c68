# A lost credit that was final again reached no reader (N142)

**Found by** an independent tester (a model), before the release. After a recovery beside Litecoin, the payment was mined again. The API and the webhook had passed its id while it was invalid.

**Cause.** `settle_repeated_credits` made a credit valid without the step that a regained role and `resolve` take.

**Fix.** All three call `redeliver_credits`. The webhook repeats the credits that follow it.

**Test.** `lost_credit_that_is_final_again_is_delivered_again`.
