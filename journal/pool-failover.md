# Pools fail over through a stock proxy

A trial as a pool (by a model) found that a killed pawl left a long poll open without work or an error, and that no page led from a stock node to the gateway.

The gateway fails closed, so availability must come from a second stack. A failover proxy inside pawl was rejected: it would be a third process of ours with HAProxy's job, and would hang together with the one that it watches. `/ready` already answers through the event loop, so HAProxy's health check sees a paused pawl.

The setting that matters is `on-marked-down shutdown-sessions`. A long poll has no timeout that could tell a hung stack from a quiet chain, so the proxy must end it. The guide's test pauses pawl with such a poll open, and its pool sets no timeout of its own. Without that setting, the test hangs.

HAProxy does not repeat a `submitblock`, because a block exceeds its buffer. The pool must, and the guide says so.

The enforcing node copies the chain from the stock node with `addnode … onetry` before pawl starts. That needs no restart and no copy of a live data directory.
