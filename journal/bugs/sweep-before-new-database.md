# A sweep that preceded a new database was credited

**Found by** an independent tester (a model).

**How it showed.** Finality beside Litecoin halted while an exchange's sweep of a Taproot deposit was not final. After the recovery, the new database credited the sweep, so 7 coins became 13.999.

**Cause.** A network knows no output from before its anchor, so the exchange must list its own. The guide's command listed those that were unspent when it ran, and not at the anchor. A first launch has the same gap.

**Fix.** The command also lists the inputs of the wallet's payments since the anchor. The program is unchanged.
Carrying the old network's outputs in the new genesis was rejected: that is every unspent output since the launch, and it would not help a first launch.
Litecoin's wallet does not list a payment to its change addresses alone, so those inputs still need lines by hand.

**Cost.** One wallet call per payment since the anchor, once.

**Test.** `the_bitcoin_guide_credits_no_own_payment_and_recovers_from_a_conflict` runs the guide's command after such a sweep.
