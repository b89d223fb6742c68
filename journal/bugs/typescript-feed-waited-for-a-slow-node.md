# One slow node delayed the TypeScript feed (N61, K116)

**Found by** an independent tester (a model). Behind a node that held each true answer for 9 s, deposits waited 10 to 18 s, although the other node answered at once.

**Cause.** The feed had one request open at a time, and left a node only at an error or an empty page.

**Fix.** Each node has at most one open request for a page. After 1.5 s, or when another answer arrives, the feed goes on to the next node and leaves the request open. Cancelling it instead would stop the feed if all nodes are slow.

The same script now measures 2.3, 0.1 and 0.1 s. A node that sends its page at once and is slow with the rest of a large checkpoint still delays that checkpoint.

**Test.** "a node that holds its page does not delay the feed".

**A regression of the first fix (N155).** Another independent tester (a model) showed that a hung node was no longer reported, because the timeout of an outdated request was dropped with it. Its error now reaches `onNodeError`.
