# Credits were delivered after a conflict (N115)

**Found by** an independent tester (a model), with `credits_delivered_after_conflict.py`. One instance stored a conflict. Another, which got no checkpoint, kept delivering by the webhook and the API, and `compare` said to book.

**Cause.** Only the transactions that write credits looked at `pawl_conflicts`.

**Fix.** The one function that loads a page of credits checks it in the page's snapshot, and the worker's periodic read ends the instance. `compare` fails if it would report `unbooked`. It still shows what to reverse, with `--last-id 0`, because a recovery asks for that.

**Cost.** One more query for each page and each idle poll.

**Test.** `conflict_that_another_instance_has_stored_stops_every_delivery`.
