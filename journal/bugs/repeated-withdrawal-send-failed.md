# A repeated `pawl stake send` of a final withdrawal failed (N126)

**Found by** an independent tester (a model), with `repeated_withdrawal_send_fails.py`. Once the wallet had spent the withdrawal's output, the command said "already spent, or was never sent".

**Cause.** The wallet's node recognizes a mined transaction only by an unspent output.

**Fix.** After a refusal, the command asks the pawl node whether the transaction is mined or final. Without an answer the error stays. It has no cost.

**Test.** `withdrawal_is_sent_again_after_its_output_is_spent`.
