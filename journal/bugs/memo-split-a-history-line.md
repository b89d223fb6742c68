# A memo kept the TypeScript feed from passing a recovery

Found by an independent tester (a model). On Node.js 24, any transfer with U+2028 in its memo made the feed throw `UnreadableError` for a valid `history.jsonl`.

**Cause.** `readline` of that version also splits at U+2028 and U+2029, which JSON does not escape.

**Fix.** The feed splits only at line feeds. No other source file of the package uses `readline`.

**Cost.** A lone carriage return no longer ends a line.

**Test.** The transfers of `two recoveries in a row` have such a memo. Without the fix it fails on Node.js 24, but not on 20.
