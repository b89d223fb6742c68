# A genesis that replaced an expired one never activated (N94)

**Found by** an independent tester (a model), with `replaced_genesis_never_activates.py`. Signers that had voted on the expired genesis exited with `the guard record is for chain`, and stayed `recovering` with an empty guard.

**Cause.** The first vote binds a guard to its chain, and only a recovery could release it.

**Fix.** `pawl key renew-guard` accepts a genesis whose time is after the guard's votes. That also covers going back after an activation. See [the decision](../guard-renewal.md).

**Cost.** A recovery beside Litecoin has the certificate's time if `--time` is earlier, so its chain id can differ from the one that earlier releases built.

**Test.** `guard_moves_to_a_later_genesis_and_never_back`.
