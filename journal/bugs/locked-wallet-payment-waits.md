# K33: a lost payment of a locked or descriptor wallet waits for that wallet (open)

**Found by** the developers of 0.4.0. After a crash of its node, the payment gets error 1004.

**Cause.** Only the wallet may resubmit, because no RPC tells a lost payment from one that `walletbroadcast=0` withholds. In Litecoin Core 0.21.5.6 only a wallet's load and four imports do that. Two of those need the passphrase, and the other two rescan the whole chain.

**Not fixed.** I checked those callers again, and [the rejected options](../wallet-resubmission.md) stand: each either pays a withheld payment, or interrupts the wallet and unlocks its reserved coins. The [copies on disk](invalidation-evicted-an-uncached-deposit.md) narrow it to a payment that pawl has never read.

**Test.** `open_defect_payment_of_a_locked_wallet_is_submitted_after_a_crash`.
