# The loss of the only copy of a required block halted finality

The simulator found it (seed 9079066). Every honest signer makes a required block durable before its Prepare (rule A12), so the block is lost only with the disks of all honest members of a quorum, before any peer has fetched it.
Every later checkpoint needed that block, and the remedy was a recovery under a new chain id.

## Invariant

A requirement is withdrawn only if a quorum has lacked its block for 120 s (rule I9). Within a term that quorum shares an honest member with the one that stored the block, so no timing matters there.

## Options

| Option | Result |
|---|---|
| A signer that lacks the block prepares any checkpoint without a requirement, at once or after three round changes | The earlier prototype. Signers accepted a withdrawal in 2 of 150 random seeds. A new committee need not hold the block, so a proposer could race its download at each handoff. |
| No withdrawal at a term's first height | Not built. It leaves the halt at one height per term. |
| A timeout that runs only with links to a quorum | Kept. It also covers the handoff, under the delay that P6 assumes. A wrong withdrawal costs deposits time, and reverts nothing final. |
| The withdrawal returns to the previous requirement | Not built. That block can be lost too, and a node that starts from a snapshot does not know it. |

A withdrawal has one form, a repeated pivot block without a required block, so an outsider recognizes it from the checkpoint alone.

## Beside Litecoin

The mirror deletes every block that conflicts with a required one, and its base never moved back. A node that returned with the withdrawn block therefore reported a conflict at the next certificate. The base now returns to the checkpoint.
`finality_resumes_without_a_required_block_and_its_holder_follows` fails without that.

## Tests

`lost_required_block.rs` of the simulator has the loss (8 seeds), 99 seats that propose only withdrawals beside 99 honest seats that receive no block, and a new committee that gets the block after 110 s and after 150 s.
