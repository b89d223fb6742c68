# Error 1004 seemed to have two meanings

Found by reading. The RPC reference said that the transaction may be on another node. The recovery guide said that it can have no effect, and identified that case by the words `it had no effect`.

**Cause.** A recovered node adds those words, with a condition, to every 1004 for a transaction, also to one of the new chain that another node holds.

**No second code is possible.** The node has only a hash that it has never seen, which is the same input whichever chain the transaction was signed for.

**Fix.** The guide no longer keys on the message. 1004 has one meaning: no effect up to `data.checkpoint_height`. That a transaction of a halted chain can have none later follows from its signature, and only the caller knows that chain.

**Test.** None, because only a document changed.
