# A restore made the service ignore `--external-senders`

**Found by** an independent tester (a model). After the restore of a backup from before a pruning, a customer's deposit became an internal transfer, although the option named its sender.

**Cause.** The option applied only to a pruned sender, and only after its removal. The restore had undone that removal.

**Fix.** A new transfer from a sender that is both watched and named is an error, which asks for `--prune-addresses`. The service does not prune by itself, because the file of another instance may list the address.
The option now also covers a transfer that a rescan finds in the period in which the sender was watched. The cursor keeps the key of such a credit, so a repair writes it as a credit again.

**Cost.** Crediting stops until the pruning is repeated. The cursor grows by about 75 bytes for each credit that precedes its sender's removal.

**Test.** `deposit_from_a_watched_external_sender_is_an_error_and_a_credit_after_the_pruning`.
