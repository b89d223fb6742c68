# Recovery under a new chain id

## Problem

After a conflict, or the loss of a third of the seats, the chain stayed halted and an exchange had to edit its database by hand.
The choices below were made by reasoning; the alternatives were not built.

## Decisions

**Execute the history again, instead of reading the stored state.** Reading is faster, but gives only the height at which that node stopped, and trusts the node.
Execution gives any height, so survivors get identical files, and it can add a checkpoint that only a guard has signed. Its cost is that of a sync without the network.
It needs the whole history; a pruned node would have to start from a certified state root.

**Keep every checkpoint that an export has signed.** A Sign vote follows a commit quorum, so no other checkpoint can be certified at that height. Keeping it is
safe if it was never certified, and dropping it loses credits if it was.

**A history file, instead of nodes of the old chain.** Those nodes cannot serve a kept checkpoint that has no certificate, and after a conflict they stop a stream.
The chain id is a hash of the recovery point and the genesis hash, so the pinned record authenticates the file without the genesis, whose size grows with the accounts.

**Suspend absent stake, instead of unlocking it.** A staker without a seat, or one who is late, then keeps its stake and resumes by starting a node.

**The genesis lists the exports.** Otherwise any exported guard could be renewed, including one that an earlier move left on another machine, and the key could sign twice.

## A wrong claim

The first report counted every export at or below the recovery point's height as evidence. The process test of a conflict printed a bound for 146 seats,
of which half were on the other history. The report now claims nothing once another history is known.
