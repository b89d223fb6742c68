# The driver, read against Litecoin Core's source

> Partly replaced by [Which known issues beside Litecoin are really the node's](limits-of-an-unmodified-node.md).

An independent tester (a model) suspected that 128 large transactions exceed the limit on a response. That led to a comparison with the RPC, mempool, import and consensus limits of 0.21.2.1, and their changes up to 0.21.5.6.

| Assumption | Source | Fix | Test |
|---|---|---|---|
| 64 MiB hold any response | A standard transaction has up to 400 kB, and 440 kB more in MWEB. A block has up to 26 MB, and two are read at once. | 128 MiB, and 64 transactions per read | `one_response_holds_64_of_the_largest_standard_transactions` |
| Any block can be submitted | The HTTP server refuses a body above 32 MiB, which ended the session. A peer can send 32 MiB as a block. | Large batches are split, and a block above 16 MiB counts as rejected | `block_above_the_request_limit_is_rejected_without_ending_the_session` |
| A `maxfeerate` of 10,000 is no limit | A transfer inside MWEB has no virtual size, so any rate allows only its base fee. In 0.21.5.6 a rate of 0 lifts the limit. | Such a batch is sent again with 0 | `transfer_inside_mweb_is_accepted_with_more_than_the_base_fee`, against a mock |
| A Litecoin node without a peer gives no template | In 0.21.5.6 that holds only on the main network | None is possible; the manual says so | |

A valid block above 16 MiB still cannot reach an enforcing node. A stock miner fills a tenth of the extension block's weight, and stays below that size.

The results of `submitblock`, the answer to a full work queue, and the 10 blocks whose transactions `invalidateblock` restores are as the driver assumes.
