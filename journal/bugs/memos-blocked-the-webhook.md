# A sender's memos blocked the webhook (N39)

**Found by** an independent tester (a model). JSON writes a control character as six bytes, so 100 memos made a page of 141,546 bytes. Express refuses more than 102,400, and the page was retried for ever.

**Cause.** A page was bounded in rows, and a sender chooses the size of a row.

**Fix.** A page has at most 96,000 bytes of JSON. For a receiver with a lower limit, status 413 halves the bound, down to one credit, until the next start.

**Not done.** A receiver that refuses one credit for its content still blocks later ones, because skipping it would lose a deposit. `/ready` now reports that.

**Cost.** A page is serialized once more.

**Test.** `memos_make_no_page_that_a_receiver_refuses_for_its_size`, whose first page had 137,426 bytes.
