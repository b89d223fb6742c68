# The page searched for a mistyped address

An independent tester (a model) found it. An address with a wrong checksum had "no final deposit since genesis". Beside Litecoin, an unknown hash "has these deposits".

**Cause.** The page converted the query to lower case, which removes the checksum. Its introduction announced deposits before it had found any.

**Fix.** The node gets the address as typed, and the page shows its refusal. The introduction announces no deposit.

**Cost.** None.

**Tests.** In `browser/node-page.test.js`: "refuses an address with a wrong checksum" and "says that an unknown hash is not found".
