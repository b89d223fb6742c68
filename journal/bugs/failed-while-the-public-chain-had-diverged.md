# K106: a payment was `failed` while the public chain could mine it

**Found by** the developers of 0.4.0, who only warned of it. An exchange that paid again then paid twice on the public chain.

**Invariant.** `failed` needs a conflict in a checkpoint that the border node's chain does not contradict. `ConflictIndex::decide_state`, the only source of that status and of error 1011, checks it.

**Fix.** The answer is error 1015 while the stored divergence forks below the end of the conflict's checkpoint. It is also 1015 until the border node's chain has been compared with that checkpoint, because a catch-up can execute it before the first reading. A border node that is down, or silent for 20 s, withholds nothing.

**Rejected.** `pending` would follow an earlier `failed`, which is promised never to change. An error is no status. Withholding for as long as the border node is down would let an optional node halt withdrawals by a crash.

**Cost.** A false border node can withhold every `failed`, which raises `PawlBorderDiverged`.

**What remains.** A fork that starts after the answer, or that no border node shows. No certificate binds miners without pawl.

**Tests.** `payment_that_the_diverged_public_chain_has_mined_is_not_failed`, and two controls beside it. Four tests that expected `failed` beside a border fork now expect it once the final chain has overtaken that fork, and 1015 before. The simulator's checker takes 1015 for an outcome only if the model's border node has diverged below the end of the conflict's checkpoint, or pawl itself reports a heavier fork there, which would hide N363. It rejects a `failed` beside a reported fork below its conflict.
