# Decoys delayed a deposit by two delays

An independent tester (a model) found it in a unit test. A transaction that only the censor's own funding can consume kept a lateness of `D`, and had weight until the deposit's lateness reached `2D`.
The test injects that transaction. Every known way to create one on a network is [closed](../inclusion-repairs.md), so this rule bounds the next one.

## Invariant

A certain transaction waits at most one delay for uncertain ones: once it is late by `D`, they count in no rule (I2). That replaces the cap on their age, so among themselves the oldest now wins.
It also covers a decoy on the pivot chain, whose transaction is no longer excluded. `decoy_on_the_pivot_chain_outweighs_a_deposit_for_at_most_one_delay` plays that.

## Why not less

A signer cannot tell two histories apart. In one, an honest miner lags by up to `3D/4`, its block will bring an uncertain deposit, and the censor offers blocks with certain transfers of its own.
In the other, the uncertain transaction is the censor's, and the certain one is the deposit. The base must wait in the first, so it also waits in the second.

| Option | Result |
|---|---|
| Ignore uncertain transactions from a lateness of `G` | By reasoning, a censor with a stream of its own certain transfers then excludes every stake transaction for ever if honest blocks take 10 s to return. That trades a delay for a halt. |
| From `3D/4` | The same for a round trip above 45 s, which P6 allows |
| Cap their age at `D/2` | The cap also bounds the depth at which a signer accepts an honest block. |
| From `D` | Kept. An earlier form (8de7683) was dropped because signers of 0.3.0 would have refused its choice. Those no longer link to this release. |
