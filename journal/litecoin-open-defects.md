# What stands in the way of the open defects beside Litecoin

These are designs that were worked out by reading pawl and Litecoin Core 0.21.5.6. None was built, so none is a failed attempt, and no claim here is measured.

| Id | Design | Obstacle |
|---|---|---|
| K38 | Make the node request the large block. | It does so only from a peer that offers witnesses and MWEB, and announces a descendant with the work of its tip. The border reader and the downloader fetch no descendant before its parent is stored, so both need a path for headers. A fix for border nodes alone would split them from the signers without one. |
| K38 | The driver keeps the block until a child arrives. | The mirror would hold bytes that no node has stored, against rule B1. |
| K42 | Estimate a batch's duration from the age of the listed calls. | It ends the wait only beside short calls. Those rarely hide a loss, which a few empty listings in a row already show. |
| K42 | Repeat a silent batch on another connection. | It is safe only for reads. A delayed `submitblock` could run after a later certificate, against rule B6. |
| K36 | A reserve for payments whose fee rate doubles for each further part of it. | The rate must cover the ancestors, or a small child brings 100 kB of them in. The node reports that only after it has accepted the payment, so a payment with error 1012 would be relayed. The manual allows that, and `full_outbox_refuses_a_payment_and_evicts_none` does not. |
| K35 | Discard the copies whose scripts the node refuses. | A valid copy that the mempool takes is already safe. Any other is refused for its fee, lock time or conflict before a script runs, and so are the altered ones. One key per copy would remove the row's limit, and changes the format. |
| K27 | Require more stale blocks. | It only moves the attacker's price, and delays defense against a censor, which K29 already finds too slow. |
| K37 | End the payment. | It can be mined once the chain is as long, so only `pending` is true. |
