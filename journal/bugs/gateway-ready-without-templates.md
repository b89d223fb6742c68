# The gateway was ready while it gave no template (N69)

**Found by** an independent tester (a model), with `gateway_ready_without_templates.py`. The enforcing node refused `getblocktemplate` for want of a peer or with an old tip, and both health checks stayed 200.

**Cause.** A check asked only for pawl's permission to give a template.

**Fix.** A check reads a template through the code that serves pools, and passes only once one is granted after its start. A pool's template counts too, so a check does not time out in the queue behind 60 long polls. This also covers a node that holds its lock in a slow flush (N72), or hangs.

**Rejected.** Failing while the last template has failed: a backup stack has no pool, and a stack that failed once would get no further call.

**Cost.** One `getblocktemplate` per check. The node caches its template for 5 s.

**Test.** `gateway_is_ready_only_while_the_node_returns_a_template`.
