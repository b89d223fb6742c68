# Certified time, and changes by approval

## Problem

Expiry of trust and stake locks need a time that outsiders can verify, and a running chain had no way to change its format or its delay. Both put something into a checkpoint
on which honest signers may disagree: their clocks, and their operators' decisions.

## Decisions

These follow from reasoning; the alternatives were not built.

- **A refusal is a timeout, not misbehavior.** The proposer of a wrong time or an unapproved change may be honest. Later rounds propose the parent's time and no change, which everyone accepts.
- **A handoff's time has a lower bound, and the upper bound of any checkpoint.** With "within a day on both sides", one certificate from a quorum with fast clocks would stop every later handoff, since time cannot decrease.
- **One height per term may make a change.** If any height could, a change with partial approval would cost a round whenever an approving signer proposes, for as long as operators take to decide.
- **The config has the file and its hash.** A proposer needs the content, and the hash binds the approval to that content and to the chain.

## A fault that the simulator found

At first only a handoff's time had a lower bound. In seed 118 a proposer with a slow clock certified the chain's first time, more than a week in the past, and a node then refused to restart
because its history had expired. A malicious proposer could have stopped every node that way right after an upgrade, where the parent has no time. Every new time now has the lower bound.

Seeds 1480425 and 1510870 ended with the same error although every rule held: a whole quorum had clocks 11 days behind when the chain's first time was certified. A node cannot tell that from
an old history. The simulator now bounds backward steps by the trusting period, and its `CertifiedTime` check tests the lower bound directly.

## Cost

Liveness now depends on wall clocks at each handoff. The simulator's clock steps were permanent, so its healed phase now corrects the clocks, as it ends every other fault.

Seeds 1,000 to 1,399 then passed at f7baa87, with 75 upgrades, 85 changes of parameters and 633 clock steps.

## Upgrades on processes

`upgrade::deposits_and_proofs_survive_an_upgrade_and_a_change_of_the_delay` ran with `PAWL_OLD_BINARY` set to each release. Under traffic it replaces the nodes and `pawl deposits`, approves each later version and then a new delay,
syncs an empty node across the changes, and verifies proofs from old and new records.

| First binary | Versions | Deposits, all credited once |
|---|---|---|
| 626f18d | 1, 2, 3 | 492 |
| 43bdc43 | 2, 3 | 413 |
