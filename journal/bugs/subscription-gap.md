# The Rust client's subscription skipped notifications

Found by an independent tester (a model). A consumer that was 1,024 items behind missed some without an error.

**Cause.** `jsonrpsee` discards a notification while its buffer is full, and accepts later ones until it has closed the subscription.

**Fix.** Once the library reports a discard, `receive_item` fails. The first 1,024 items precede any gap and are always delivered, so a consumer that subscribes again makes progress. Every error is now permanent, so a malformed item is not skipped either. The TypeScript package has no subscriptions.

**Cost.** After an overflow, up to 1,024 buffered items are downloaded again.

**Test.** `slow_consumer_gets_every_item_by_subscribing_again_after_each_error`. Without the fix, its failure depends on timing.
