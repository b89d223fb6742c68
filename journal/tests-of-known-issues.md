# Tests of the known issues

About 45 rows of the README had no test. 36 new `open_defect_` tests cover most of them, and a row was split where its test shows only a part. No product code changed.

## What the tests corrected

| Row | Measured |
|---|---|
| K72 | The row said that a node is never current if three round trips exceed 3 s. In the simulator, with 30 signers, ten observers are current for 48 to 66% of the time at a round trip of 1 s, 5 to 36% at 1.4 s, up to 32% at 1.8 s, and never at 2.4 s. |
| K88 | `stop_safety` does not stay `unknown` above 4 s. It is so for 19% of the time at a round trip of 4.4 s, 83% at 5.2 s, and always at 8 s. |
| K29 | One of 1,000 seeds took over two hours, namely 122 minutes. The test asserts the target of one hour, which does not depend on one seed. |
| K71 | The 100 seats give a false lease only if they were connected to a quorum after their start. |
| K76 | A node ignores the address lists of untrusted peers, so the test uses a member's address record. |

## Fixtures

Commit b94fd333 wrote `version-4-previous-network.sqlite` beside two mock nodes: `--until-height 5` on the sample chain with recipient 0, and then `--previous-chain`.
The test of N42 scales the node's limit on a proof from about 14,000 checkpoints to 14, since signing such a chain would take too long.

## Tried and failed

- K22: with 110,000 transfers in the mock node's mempool, the pending view did not reach 100,000 rows in 60 s. The cause was not found.
- K58: in none of 16 seeds was a miner limited by 99 seats while it could reach all four members. The test cuts its links to the other two.
  That miner cannot tell two members that withhold from a committee that lags, and has no other to draw. By reading, a fix needs acknowledgements that other nodes can relay, which is a new message.
