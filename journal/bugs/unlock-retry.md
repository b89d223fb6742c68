# The retry of an unlock reported a failure

> Replaced by [A withdrawal is a key and a nonce](../withdrawal-keys.md).

Found by an independent tester (a model). `pawl stake unlock --nonce N` exited 1 with `has no locked stake` once its first attempt was mined.

**Cause.** Without `--public-key`, the retry searched for a key that was still locked.

**Fix.** The salt log stores each unlock's nonce and key, and the retry reads it. The account's stakes would not do, because released stake is not listed.

**Cost.** One more synced line per unlock.

**Test.** `account_pays_locks_stake_and_gets_it_back` retries after the release.
