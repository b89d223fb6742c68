# N63: a withdrawal whose peg-in its recipient funded was paid and `failed`

**Found by** an independent tester (a model). The customer needed no key of the exchange.

**Cause.** A row failed when a final block spent its MWEB input, even if its own kernel had spent it.

**Fix.** A payment with only peg-in outputs is `final` once its kernels are. It fails only after a conflict outside MWEB, and once all its MWEB inputs are spent without its kernels. A block's copy lacks the MWEB part, so its peg-in outputs name the kernels. See [the design](../proof-of-failure.md).

**Cost.** A peg-in without MWEB inputs never fails. It is `pending`, with the hash of its conflict.

**Tests.** `withdrawal_whose_peg_in_another_party_funds_is_final`.
