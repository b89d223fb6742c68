# N76, K45: the headers of Bitcoin Knots gave "invalid string length"

**Found by** an independent tester (a model), with Bitcoin Knots 29.5.1, whose chain has headers of 164 bytes. The README named Knots without a last version.

**Cause.** Headers were decoded into an array of 80 bytes, and the decoder's error was passed on.

**Fix.** One function decodes the headers of `pawl node`, and names the cause. The checks before a session read the tip's header, so such a node is refused at the start. The manual now claims only the node that the suite runs.

**Not checked.** No binary of Knots was available, so the test uses a mock node.

**Test.** `header_of_164_bytes_is_refused_with_its_cause`.
