# One check of parameters

## Problem

`stake.trusting_period_ms=30`, meant as days, was approved and ended a chain. Each parameter was checked against its own range only.

## Decisions

- **Relations beside ranges.** Ranges are what the code needs in order to run. Relations are what a chain needs in order to last: trust longer than two days and two terms, a lock longer than trust, a checkpoint that covers 10 s of blocks.
- **Stored data gets only the ranges.** A version 2 genesis may already run outside a relation, and must keep opening.
- **A change may keep a value that is already outside.** Otherwise a chain with a bad constant could never upgrade. The first form exempted the whole relation, which let a bad value get worse; it now exempts only that exact value.
- **`is_test_network` waives the relations.** Tests need locks of seconds. A weaker check for genesis files than for changes was rejected, because a hand-edited genesis would then pass. The flag is in the chain id, and no change can set it.
- **An announcement has the layout of the version that announces it.** With the new version's layout, a released vector stopped verifying, and a version 2 verifier could not have read the last term of version 2.

## Found on the way

- The ledger stored its parameters in the newest encoding, so a directory of release 0.2.0 whose chain had changed a parameter did not open. The upgrade test with that release's data found it too.
- The defense window first counted from the parent's time. Defense that started at height 1 then counted from the genesis time, and could end at once: 30 s instead of 15 s in the censor tests.
- Refusing to vote for a genesis time that is ahead of the clock was tried. It lets one slow clock delay the first checkpoint, so the node refuses to start instead.

## Test

`crates/lab/simulator/tests/parameters.rs` draws each parameter from the ends of its range and both sides of its relations, keeps the accepted sets, and runs each from genesis and through a change.
