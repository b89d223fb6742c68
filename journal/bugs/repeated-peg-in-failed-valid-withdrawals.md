# N263: a repeated peg-in made valid withdrawals `failed`

**Found by** an independent tester (a model). No release has it.

**How it showed.** A customer repeated its own peg-in in the block of a deposit by peg-out. The withdrawal that spent that deposit got error 1011, and was then paid.

**Cause.** One kind of record stood for two facts: that no block can have a transaction, and that its kernels are final. Descendants inherited both, but a kernel can recur. So the block's integration transaction was `failed`, and with it each spender of its peg-outs.

**Invariant.** A descendant inherits only that no block can have its parent, which follows from outpoints alone. Each record now has a kind, and both places that pass one on ask `get_excluding_conflict`. A record of a parent that is final also counts for nothing, so that a wrong one cannot spread beyond its own block.

**Test.** `repeated_peg_in_fails_no_descendant`, in both orders of arrival. The simulator's seeds do not find it, because the model has no peg-outs.
