# The page promised credits that do not come

An independent tester (a model) found it. Beside Litecoin, a coinbase in a final block was said to be replaceable, and creditable with the next checkpoints. A payment into MWEB was also promised a credit.

**Cause.** The page assumed the built-in chain, where a transfer has its receipt when its block is final.

**Fix.** A transaction that is `mined` in a block that was already final is shown as an immature coinbase, with the height at which it matures. For any other unfinalized transaction the RPC gives no content. The page therefore predicts only finality, and lists when each kind is creditable.

**Cost.** None.

**Tests.** In `browser/node-page.test.js`: "says that a coinbase in a final block has yet to mature" and "promises no credit for a payment into MWEB".
