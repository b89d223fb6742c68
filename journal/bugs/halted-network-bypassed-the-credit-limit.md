# A halted network's deposits bypassed the credit limit (K14)

**Found by** the design of the limit, which listed it as a gap. An address that was registered after `--previous-chain` got its deposits of the halted network at once, although the stock node had not confirmed their blocks.

**Cause.** A batch from a history file had no pivot blocks, and the limit counts by those.

**Fix.** Beside a Bitcoin-family chain it has them, so it passes `admit_checkpoints` like any other. The rest of K14 is in [another entry](node-word-removed-the-credit-limit.md).

**Cost.** None. Credits that a restore has lost [count too](limit-forgot-lost-credits.md). A final-only node still has no limit.

**Test.** `late_registration_on_a_halted_network_does_not_bypass_the_limit`.
