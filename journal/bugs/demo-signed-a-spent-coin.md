# The Litecoin demo failed if its payment was mined at once

**Found by** a run of `.ci/run` on a busy machine. The demo ended with `Witness program hash mismatch`.

**Cause.** The wallet signs only inputs that its node has as unspent. Once the payment was mined, the double spend stayed unsigned.

**Fix.** The demo passes the spent output to `signrawtransactionwithwallet`. That costs nothing.

**Test.** `demo_keeps_the_deposit_that_the_border_node_loses`. With a temporary sleep of 5 s before that call, it failed without the fix and passed with it.
