# `stake lock` finds the owner key without its label

**Found by** an independent tester (a model). A wallet backup from before `pawl stake owner` has the key in its key pool, and lacks the label. `stake lock` searched only by label, and denied the key.

**Fix.** An owner address is the SHA-256 digest of the key, and a SegWit key hash is the RIPEMD-160 digest of that. So the owner address gives the wallet address directly, and one `getaddressinfo` returns the key.
Scanning the key pool, or reading an older `stake.json`, would need more calls or a file that may be lost too.
