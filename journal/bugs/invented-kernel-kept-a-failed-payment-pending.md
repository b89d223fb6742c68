# N264: an invented MWEB part kept a failed payment `pending`

**Found by** an independent tester (a model). No release has it.

**Cause.** A client's transaction with a final conflict got a permanent record from bytes that no node had checked. A kernel does not change the hash, and ruled out `failed` for every later copy.

**Fix.** A record depends only on what the hash covers, or on a copy that a node has verified. A client's copy with any other kernel gets error 1013, also beside a stored failure, and leaves no record.

**Cost.** A genuine payment with such a kernel gets 1004 in place of `pending` on a node that had no row for it.

**Test.** `copy_with_an_invented_kernel_decides_only_its_own_answer`.
